# Under overload, the right things wait

**The problem.** Ingesters could take twice what compactors could merge and summarize, and took it. Merges ranked below writes, so they all but stopped just when they were needed.
Queries scan what has no summary, so they paid, even on nodes of their own. What was refused was refused blindly: a service of 420 records a second as often as the one that had burst.

Nothing can raise the capacity. The best that can be done is to acknowledge exactly that much, with a short queue, and to choose well whom to refuse.

## What to measure

| the debt is | against it |
|---|---|
| flushed files, as before | Queries pay for rows |
| the age of the oldest row without a summary | One stuck job stops all writes. And it follows a change of the rate only after the whole queue |
| those rows over the rate of ingest | A surge hides it. Refusing then lowers the rate, which raises the debt, and so refuses more |
| **the rows of jobs that are due and have no room, over the compactors' speed** | Built. It is zero in a healthy cluster, and without a compactor nobody reports any |

Only the last was built. Each compactor reports its queue and its speed with its heartbeat, and the leader sends the quotient back with its own. Live senders answer only for what piled up while a compactor was
computing and finishing jobs. So a restart of the compactors, a slow bucket or a bulk load refuses none of them afterwards.

## Whom to refuse

A connection does not name a sender: gateways and balancers carry many. So a request is judged at its first record, by that one's service and age. The debt sets a fair rate, and a service over it is refused.
That is a proportional controller on a queue, and needs no estimate of the capacity. A gateway's mixed request is refused about as often as its records are of heavy services. Records over ten minutes old
count as one sender and are refused first, but only on a node that also gets live ones, so a bulk load on an idle cluster is not held back. Bodies of up to 32 KiB have memory and a queue of their own.

## The compactor's reserve

- Live first merges and summaries no longer wait for a core that other merges hold, and keep a quarter of the memory. They pass a long job that waits for memory, in what it will leave them.
- On a node that ingests they run at the priority of writes. If it also answers queries, they do so only while others queue.
- The newest files are planned five times a second, whatever the plan of all days takes. That runs beside them.

## Measured

    stratum-lab bench --preset storm --cores 6 --rate 40k --in-flight-max 2M --engineers 20 --dashboards 10 --duration 160s --settle-max 45s --check-each 2 --memory 3GiB

Three writers and three query nodes of one core each, on a busy machine. One run each. The new server was built with less optimisation, and had some changes to queries too, so the rows on people are not this change's alone.

| | target | 3dbc815f | with this |
|---|--:|--:|--:|
| people's p50 / p99 ms, during and after; failed | p99 1,000; none | 1,623 / endless; 15 of 190 | 238 / **2,569**; 0 of 462 |
| quiet tries refused; their worst ack p99, ms | none; 3,000 | 927 of 5,126; 15,148 | 0 of 4,107; 2,815 |
| live data while the backlog loads | all | 100% | 100% |
| acknowledged in the storm, of the survivors' capacity | 80% | 122% | 91% |
| rows without a summary when the load ended, by the survivors' counters | | 11.6M | 4.0M |
| wrong answers | none | 0 of 103 | 0 of 160 |

Neither had settled 45 s after the end. The new one had no queue of first merges or summaries left by then. Live summaries were put before live first merges after this run.

## What failed

- **The first version collapsed,** at `--rate 60k` with 8M records in flight for each sender: its run ended when a sender gave up. It ignored queues of under two million rows, which for compactors so small was 36 s of work.
  So the debt jumped between nothing and far too much. Compactors now count as doing at least 500,000 rows a second, which has the same purpose and no step.
- **Raising the priority of live jobs only once others queued came too late.** A thread cannot get its priority back, and the two that had begun low merged 0.2M rows in 25 s.
- That run was not repeated, and had a third cause which remains. Senders that retry every two seconds with thousands of requests in flight made 400 refusals a second for each core, and refusing costs something too.
  `Retry-After` is promised to be 2, so they cannot be told to wait longer.
- **The policy's simulation then failed,** with 25 files for a query where 4 were allowed. The first guess, that its sample was too small, was wrong. It joined its made-up rows only in files of three merges or more, and
  the new order of jobs left two large files with two, which then had a tenth of the sample. It now counts all files alike. There are as many files as before, 334 against 335.

## Still wrong

- Summaries fall due 20 s after their rows, so a sudden backlog is felt that late. The debt then overshot to 9.7 s, and for some 20 s little but quiet senders got in.
- Requests of under about 1,000 records whose first service is quiet are never refused for the debt, however many they are.
- Once 15% of the processor goes to requests that are read and then refused, large ones are refused unread, and so blindly.

## A storm at half of the capacity

    stratum-lab bench --preset storm --cores 6 --rate 55k --in-flight-max 2M --engineers 20 --dashboards 10 --duration 140s --settle-max 20s --check-each 2 --memory 3GiB

That is nearly the rate at which the first version collapsed. The second column counts a first merge's rows again for their summary, and counts jobs that wait for a core. One run each, on a busy machine, by servers built with less optimisation.
The second also had the window and other work on queries, which is presumably what helped people.

| | target | with [summaries sooner](summary-lag.md) | and a larger debt |
|---|--:|--:|--:|
| people's p50 / p99 ms, during and after; failed | p99 1,000; none | 1,043 / **13,374**; 0 of 319 | 211 / **2,612**; 0 of 415 |
| quiet tries refused; their worst ack p99, ms | none; 3,000 | 0 of 3,649; **3,653** | 0 of 3,609; **4,276** |
| live data while the backlog loads | all | 97% | 98% |
| acknowledged in the storm, of the survivors' capacity | 80% | **70%** | **62%** |
| wrong answers | none | 0 of 121 | 0 of 141 |

Neither collapsed, and the queue of first merges and summaries was empty about 45 s after the end. With 8M records in flight for each sender, a run had not ended after 330 s, and was cut off.

**The larger debt did not cure the overshoot, and was removed** (it is the commit "Count a first merge's summary, and jobs that await a core, in the debt"). The backlog gets in at three to five times the compactors' speed for the first 10 to 15 s, before any job has had to queue.
Only a limit that does not wait for the debt could stop that, and it would slow a bulk load.

**`check --scenario overload` failed** in its one run: 70,667 records a second, which is 64% of a peak of 111,200. Its peak is the best of three bursts of 10 s, before any debt is felt. The promise is of the rate that can be merged and summarized, which it does not measure.
So the promise is neither shown nor refuted, and the check was left as it is.

## A slow start for backlogs gained nothing

Beyond its first 250,000 records on a node, a backlog beside live records was held to 15,000 a second for each core, doubling every 20 s. The storm above, once each, on a busy machine:

| | without | with |
|---|--:|--:|
| records acked a second while the backlog loads | 131,980 | 144,368 |
| people's p99 ms: then; in and after the storm | 1,854; 2,264 | 1,535; 2,384 |
| quiet senders' worst ack p99, ms | 4,119 | 3,580 |
| acknowledged in the storm, of the survivors' capacity | 74% | 87% |
| records acked a second after it | 49,381 | 27,032 |

No less of the backlog got in, and what the storm gained was lost after it. So it was not kept. This storm is so small that a quarter of its backlog came before the limit began, and a larger one was not run.

## Why the overload check fails

**The check is right, and the guess above was wrong:** the compactors' debt was zero throughout a failed run, so its peak is a rate that they can take. The servers' own queues set the strain.
Each second they admitted about 40 requests, refused 110 unread, and read 165 only to refuse them at their first record. The threads of connections took 28% of the core, against 15% at the peak.
The budget for such waste never applied: it is 15% of the cores that a node started with, and the check confines three nodes to one.

A cure was tried: while a node's own queue is over half a second, that budget is 5% of the time that its admitted records take. These are all the runs, of seed 1, in thousands of records a second:

| | peak | under overload | |
|---|--:|--:|---|
| 1c871104, fully optimised | 95 | 71 | **74%** |
| the same, under `perf` | 101 | 73 | **73%** |
| with less optimisation, on a quieter machine, under `perf` | 96 | 93 | 97% |
| that, with the cure | 89 | 101 | 114% |
| again | 87 | 83 | 96% |

The control passed too, so the cure is not shown to be one. It also refuses large requests blindly sooner. It was not kept.

## Quiet senders wait for the takeover

Their worst ack p99 was 5 to 11 s. A p99 of one phase is its slowest few requests, which is a third of a second of sending. So it is the length of the longest stall, and the longest is the leader's death: even the backlog's p99 is that of the requests which were under way at its end.
A small request every half second showed it, on starved cores. Acks took up to 5 s while the backlog loaded. After the kill the next leader came in 7.5 s, and acks took 8 to 16 s, and up to 10 s for eight seconds more.

- An overloaded standby waits out the lease, lest it depose a leader that is only busy. **Two ways round that were tried, and removed.** Both deposed at once a leader whose connections failed, and in simulation a commit then followed within 2.3 s of a kill, where 6 s are allowed.
  The first asked the leader again, which delayed each look at the lease by a ping's timeout: a paused leader's replacement took 6.4 s. The second went by the follower's own failures (the commit "Take a failed call to the leader for its death in an overload"), and deposed a live leader whose connections were reset.
  What is left to try is to tell a refused connection from a reset one, or to wait for just one missed renewal after either.
- While large flushes take over a second, small requests have batches of their own. Those have their own encoder, and their ids are too few to wait in the congestion window.

| `--cores 6`, among compilers; quiet ack p99 in ms | backlog | storm | after |
|---|--:|--:|--:|
| `--rate 15k`, before | 2,706 | 2,520 | 1,320 |
| with both, and the first way round the lease | 3,444 | 3,084 | 1,074 |
| `--rate 35k`, with both | 3,573 | 3,073 | 978 |
| before | 2,717 | 3,911 | 2,372 |

**These runs show no gain,** and the target of 3 s is not shown to be met. The small requests' batches were kept, though only a test shows that they pass large ones.

## Shedding by age was not built

The debt is the waiting rows over the compactors' speed, which is the queue's delay, and known before any row has waited. It understates that only for compactors of under 500,000 rows a second.
For ones of 100,000, it refuses all heavy senders at 4.5M rows. At three times their speed the oldest job has then waited 15 s, and a limit on age that kept rows under 55 s would only just have begun (computed).
The age would also go on growing after the refusals had begun, which is the sign on which quiet senders are refused. It would help a small cluster that is only slightly overloaded.

`check --scenario overload` ran once, at a load of 90, and **failed** with 16,500 of a peak of 33,100 records a second. The lead changed four times, [twice for no reason](slow-nodes.md#a-full-node-is-not-a-slow-link). That is mended, and the scenario has not been run since.
