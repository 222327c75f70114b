# WB1: A node that loses the bucket and is replaced leaves `StratumRuleFailed` firing

- **State:** fixed
- **Test:** `tests::faults::the_failures_of_a_node_that_loses_the_bucket_end_though_it_is_replaced`

## How it showed
Independent testing of commit 2d182926. One of three nodes lost its link to the bucket, raised failures, and was replaced with an empty `--cache-dir`. The webhook never heard their ends. This explains the five alerts of [an earlier fault run](../../testing-since-0.3.md#after-the-last-fix), KA12.

## Cause
The node sent alerts that only its own disk had. Peers copied its states up to 10 s later, and never that of `saved/alerts`.

## Fix
Before it sends a failure that the bucket has not taken, a node deposits the state with the next node in rank. That one takes it in once no node holds it any more. See [the decision](../../alerts-late-records-correct.md).

## Cost
A failure waits up to a second. A peer of the last release takes no deposit. A node without the bucket still raises failures for rules that its peers evaluate.

## Checks
The test failed before the fix. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
