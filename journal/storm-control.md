# A level rate in a storm

**The problem.** In [a storm](final-numbers.md), acknowledged records swung between 20,000 and 580,000 a second. [Admission](admission.md) is a proportional control on the compactors' queue, and such a loop is stable only while its gain times its delay is small.

All figures here are from `ingest/src/shedding/storm.rs`: the real `Shedder` and `CompactionDebt`, with a fluid model of compactors. The debt reaches an ingester 2 s late, and an ack takes 0.7 or 2 s. They are the least and the most that was admitted in 5 s, as a share of the capacity, from 40 s after the storm began.

## The delay: count the debt from the ack

The debt was the rows of jobs that were due and had no room. A summary falls due 10 to 20 s after its first merge, so half of a row's work was felt that late.
Now compactors also report all that unsummarized rows still need: twice for a flushed row, and once for a merged one. The leader takes off 8 s, which is what is under way when compactors are nearly full and nothing queues. The old measure remains as a floor, for thin tenants and for compactors of the last release.

**The guess that this would suffice was wrong.** It came from a model without the heartbeats' delay and without whole requests.

| with the new debt | 3,000 services offer 3 times the capacity | one service bursts | a backlog |
|---|--:|--:|--:|
| the old bands, of 3 to 9 s and 0.5 to 3 | 0.12 to 2.24 | 0.73 to 1.28 | 0.36 to 2.45 |
| 3 to 18, and 0.5 to 8 | 0.23 to 1.70 | 0.95 to 1.05 | 0.82 to 1.15 |
| 3 to 36, and 0.5 to 16 | 0.15 to 1.52 | 0.96 to 1.05 | 0.96 to 1.05 |
| **3 to 18 and 0.5 to 12, with a ceiling** | **1.00** | 0.95 to 1.05 | 0.93 to 1.06 |

## The gain: a ceiling for the node

No width of the band helped the first column. Where thousands of services are too much together, the fair rate must fall to the size of one request, and there it refuses all large requests at once. Just above, it admits most. So the loop's gain was all but infinite at the very point where it had to rest.
Gateways make that worse, since a request of fifty services is judged by the first.

The debt now also sets a ceiling on all that a node takes, which halves with each 3.5 s. Its effect is the same whatever the senders are like. The fair rate falls more than twice as fast, so a few heavy services are still refused first, and the ceiling binds only where that is not enough.

Measured over the last one or two seconds, as services' rates are, the ceiling gave 0.80 to 1.20: a node could take double in one second and nothing in the next. So that one rate decays smoothly.

## What it costs

- At rest in a storm, 22 to 29 s of the capacity have no summary, where 15 s are the model's least. Queries scan those rows, and a lower figure would swing again.
- Where the ceiling binds, requests of over 32 KiB are refused whatever their service.
- The debt is no longer 0 on compactors that are nearly full and keep up.
- The first seconds of a surge still get in, since it takes 3 to 5 s to be felt.

## On real processes

One ingester was offered 250,000 records a second for three minutes, beside a compactor of two cores, lightly optimised and on a busy machine. The debt rose to 13 s in 45 s, and then stayed between 9 and 14. Acks were 65,000 to 286,000 a second in means of 5 s, so **that run shows a level debt and no level rate.** Other work shared the compactor's cores, which may explain it. The last release was not run beside it.
