# A bucket that says to slow down

**Problem.** Two reactions made a throttled bucket worse. A read of an index or a rollup that failed for two seconds was replaced by a scan: over a month of
files, with one object throttled for 4 s, a trace took 7,248 GETs and 19.7 GB, and then timed out. And every refused GET was sent again, up to ten times in two
seconds, so that at half the GETs wanted the bucket got five for each that it served.

## A refusal is not damage

Rows answer in place of a derived object only if it is missing or fails its checksum (`QueryError::excuse_damage`). Any other failure is the query's, and is
retryable. Summaries had this rule with one exception: a query that allowed a partial answer still scanned, which is the same load on the same bucket. Now it
goes without those rows and says so. Its `rows_left` is then an upper bound, since it counts every file that the object might speak of.

The price: a query whose data files are all cached, but whose index is not, used to survive an outage by scanning and now fails. So does one that cannot get
memory for its rollups.

## A budget of GETs

`store/src/budget.rs` says how it works. These counts are from its test, in simulated time: for 60 s a node wants 100 GETs a second, in queries of ten that
arrive however the earlier ones fare, and the bucket serves 50 for each node.

| | served, of 3,000 a node | sent for each served |
|---|---|---|
| SlowDown retried like any error, as before | 3,012 | 14.3 |
| Longer pauses (0.1 to 1 s, for 10 s), no budget | 3,012 | 10.1 |
| **Longer pauses and the budget** | 3,010 | **1.08** |
| The same, four nodes | 2,900 | **1.12** |

Backing off alone does little: new requests keep arriving, and each lives longer. In `throttling::` a real query node, against the S3 stand-in at 150 requests a
second for everything, sent 2,266 GETs and had 195 refused (1.09), while every write was acknowledged. In simulation the limit and the queue are gone 12 s after
the bucket's limit lifts.

Choices that were reasoned and not measured:

- **A rate, not a number in flight.** Buckets limit rates. A refusal comes back at once, so a few requests in flight can still be thousands a second.
- **Cut to what was served, not by a fixed factor.** A node learns the limit in one sample, whatever it was sending.
- **Stay near the limit, not over it.** Always sending 1.1 times what was served is simpler, but then the catalog always has a tenth of its requests refused.
- **Three objects must be refused.** Otherwise the retries for one hot object would throttle a quiet node's every query.
- **A 503 without `SlowDown` is an outage**, and is still reported after two seconds.

## People first

At 40% of its usual requests, 60% of people's queries still failed. The stand-in's counters showed where the 117 requests a second went: about 75 to commits, leases, flushes and probes of the bandwidth, none of which the budget holds.
Panels shared the rest with people, and any GET that had waited 10 s failed its query, though that had 20.

    stratum-lab bench --preset storm --incident throttled-bucket --cores 0 --rate 15k --engineers 40 --dashboards 30 --duration 80s --timeout 20s

These are all the runs, one each, on a machine that was full of compilers. The bucket was throttled for 32 s. No answer was wrong, and no write was refused for overload.

| | allowed a second | people's queries that failed | their p50, s | quiet ack p99, s |
|---|--:|--:|--:|--:|
| before | 117 | 54 of 90 (60%) | endless | 2.9 |
| people first and until their deadlines; no probes or hedges; a second's linger | 127 | 25 of 81 (31%) | 13.9 | 2.0 |
| that, with the window on throughout (`--window-above 0`) | 95 | **5 of 110 (4.5%)** | 9.0 | 4.1 |
| the second row, and at most two versions a second | 110 | 27 of 74 (36%) | 13.9 | 2.4 |

The second row's changes were not run one by one. Probes fell from about 25 requests a second to none, and uploads of data from about 18 to 8. Fewer versions took the catalog's requests from about 50 a second to 30, and **showed no gain for people.** That run also had the admission of queries, which the others lacked.

**The target of 5% is missed at the defaults.** In the last run people's queries took 14 GETs each and got 29 a second in all, so 40 people must wait 14 s on average (computed), and the order of the queue cannot change that.
So small a store spends most of its allowance on writing and merging. Its window also began in the middle of the fault, and one node's queue was often ten times another's. In `check --scenario storms`, 7 of 188 queries failed; with keys and tenants and seed 9, 45 of 274.

The window's follower ranks with people, since those wait for its blocks. Ranking by the number of GETs was turned down by reasoning: people with cheap queries would come back sooner, and the others would all time out.

**A GET that pauses cannot be hastened.** The simulation in which people pass background work failed in 5 of 498 runs, and was at first taken for a flaky test. A person had joined a panel's GET that was in its pause after a refusal, which had grown to a second or more. That was a second pacing beside the budget's.
While the budget has a limit, the pause now stays at 100 ms, and the GET waits in the queue, where it has a rank. The unchanged test then passed in 1,500 of 1,500 runs. What this does for the table above was not measured.

## Not done

- PUTs are retried patiently but not paced, so a limit below what ingest alone needs is still asked for more than it serves.
- The catalog goes first only in that it never waits. Its client retries three times, quickly, and the bucket can refuse it like anyone else.
- A light query that needs the very bytes that a heavy one is waiting for shares that GET. The GET moves ahead of those of panels and scans, but keeps the heavy query's rank among people's. At first [a scan's did not move at all](testing-priorities.md#found).
- Nodes do not tell each other what they wait for, so one node's light query does not pass another's heavy one.
- Merges queue as light queries do, and a compactor gets as large a share as a query node.

## The thresholds as built

- Throttles over 1% of a node's requests: For the next 10 s the node repeats no slow request, does not time the bucket, starts later merges one at a time, and gathers writes for a second. A leader then commits twice a second at most.
- Throttles a tenth of a node's GETs: The node sends only about as many as the bucket serves, and lifts that limit 10 s after it last lowered it. People's queries go first, the light ones before the others, and wait until their timeouts. A GET of a scan or a panel that waits 10 s fails its query with a 503, as all do once the bucket has served none for as long. Writes and the catalog do not wait, except to check a retry's files.
- Does not reply in its usual time: A request of the catalog is sent again over a new connection. So is an upload, once the first attempt has been cancelled.
