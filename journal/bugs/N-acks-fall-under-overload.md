# N: Under fivefold overload, acks fall to 54 to 76% of their peak

- **State:** open
- **Test:** none in the suite, since it is a rate and would fail by chance; `stratum-lab check --scenario overload --duration 60s --seed 11040` shows it

## How it showed
The fixes since e3ae1b8 caused it. The promise is 80%. Each build ran the five seeds side by side on an otherwise idle machine, once. The servers of a run share one core. Thousands of records a second:

| seed | e3ae1b8: peak | under overload | 85d7cb6: peak | under overload | share |
|---|--:|--:|--:|--:|--:|
| 11040 | 256 | 318 | 179 | 132 | 74% |
| 11041 | 298 | 382 | 203 | 110 | 54% |
| 12040 | 291 | 310 | 190 | 116 | 61% |
| 12070 | 267 | 378 | 175 | 123 | 70% |
| 13004 | 295 | 379 | 164 | 124 | 76% |

No other promise broke: no record was lost or doubled, refusals were retryable, and no node passed its memory.

## Cause
Not found yet. e3ae1b8 turned the ids of records off at a high rate, which is why it acked more under overload than at its peak, and why it doubled retries ([E02](E02-cut-retries-on-a-busy-cluster.md)). They are now always on.
Other suspects are `Retry-After: 2` ([P08](P08-retry-after.md)), and the two seconds after which a slow body loses its reservation ([M04](M04-exports-stop-all-writes.md)), which could let in more requests than can be finished.

## Fix
Not attempted yet. The fixes stay, since doubled records are worse than a lower rate. The plan is to profile one run, and to undo each suspect alone.

## Cost
None.

## Still open
A cluster that is offered five times what it can take acknowledges 54 to 76% of its peak, where 80% is promised. The rest get a retryable refusal. Size ingesters for bursts, and give clients a queue.
