# KN132: Hundreds of wide retries are never acknowledged

- **State:** fixed, at [a cost to what a retry checks](../../bounded-retries.md#what-it-costs). Not yet repeated on real machines
- **Test:** `tests::wide_retries` in `stratum-ingest`, above all `a_wide_retry_reads_no_rows_of_a_crowded_store` and `a_flood_of_wide_retries_is_acknowledged_at_its_first_try_on_any_node`

Found by [half an hour on real machines](../../half-an-hour.md#retries-that-never-end). At 1.9M records a second, 457 requests had been stored without an ack. Each had thousands of records of hundreds of services. They were sent again for up to twelve minutes, to twelve writers in turn, and got 503s even once the cluster had no other work.

Independent testing then showed it on one machine. One retry read 603 MB, where its first write took 0.2, and 122 of 300 never got an ack (WL1). After replies had been lost for 20 s, nothing was acknowledged for the next 120 s (WL2).

**Cause.** A retry was acknowledged only when every row group that may hold its rows had been verified. Merges sort rows by service, so a wide request meets nearly every row group of its hour. A check could be resumed, but only on the same node, and behind a balancer every node began every check.
A Collector's consumers each keep their request until it is acknowledged, so once all held a stored one, it sent nothing new.

**Fix.** What one retry reads [has a bound](../../bounded-retries.md). Within it the rows are verified as before. Beyond it the retry is checked against the files that readers and the leader's sweep have found lost or damaged.

Two loops beside it are closed too. Retries take turns at their reads, so that a flood of narrow ones finishes the checks that it begins. And only acknowledged rows raise the limit on rows in flight, where failed flushes did too (`flushes_that_fail_do_not_raise_the_limit`).

**Evidence.** The lone retry now takes 5 HEADs, and all 300 are acknowledged at their first try. After the lost replies, ingest has caught up within 20 s, and so it has after a stall of the bucket.
