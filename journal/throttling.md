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

## Not done

- PUTs are retried patiently but not paced, so a limit below what ingest alone needs is still asked for more than it serves.
- The catalog goes first only in that it never waits. Its client retries three times, quickly, and the bucket can refuse it like anyone else.
- A light query that needs the very bytes that a heavy one is waiting for shares that GET, and its place in the queue.
- Nodes do not tell each other what they wait for, so one node's light query does not pass another's heavy one.
- Merges queue as light queries do.
