# WT23: The limit on hedged reads was raised

- **State:** fixed
- **Test:** `hedge::tests::a_bucket_that_is_slow_throughout_gets_no_more_than_the_budget`

A review found that a bucket that was slow throughout could get 65% more GETs, where the test had allowed 5%.

While the wait after which a GET is repeated is over 100 ms, every policy now earns repeats at 5%, and the test demands that of all three. A bucket that is always so far away loses the shorter waits that eager repeats gave. That was not timed.

The review also missed the assertion that a node has one permit again after its endless searches. Permits now belong to a query, and what those searches add to the node are workers. The test waits until they have ended, which is the same demand.
