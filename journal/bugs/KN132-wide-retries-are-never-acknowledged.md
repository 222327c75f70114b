# KN132: Hundreds of wide retries are never acknowledged

- **State:** open
- **Test:** none; [half an hour on real machines](../half-an-hour.md#retries-that-never-end)

At 1.9M records a second, 457 requests had been stored without an ack. Each had thousands of records of hundreds of services. They were sent again for up to twelve minutes, to twelve writers in turn, and got 503s even once the cluster had no other work.
Each writer read about 160 MB and made up to 1,000 HEADs a second for them. A second run left 385, which kept the writers at 90% of their cores. Their records were stored once. A Collector would drop such a request after five minutes and report a loss that did not happen.

**The cause, read from the code.** A retry is acknowledged only when every row group that may hold its rows has been verified (`ingest/src/retry_check.rs`). A wide request meets nearly every file of its hour, and a node reads only 8 MB at a time for all such checks.
So a check outlasts its 20 s. It can be resumed, but only on the same node, and a node keeps 16,384 files' checks in all, which is a few dozen such requests. Behind a load balancer every node starts every check, and forgets it before the request returns.

**What might fix it,** untried: run a few checks to their end and refuse the others without reading, or verify only that each file is there with its length and tag.
