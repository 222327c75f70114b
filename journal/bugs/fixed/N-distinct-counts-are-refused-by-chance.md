# N: Large distinct counts are refused or answered by chance

- **State:** fixed
- **Test:** `tests::reruns::distinct_counts_that_are_too_large_for_the_node_take_the_frugal_plan`, `work_that_is_too_large_by_its_frugal_way_too_is_refused_after_that_run`

## How it showed
[W10](W10-sql-frugal-plan.md)'s own case failed on be38df1: two distinct counts over 170 MB, on a node of 512 MiB, got a 400. Asked five times on each of two later starts, it was answered five times and once.

## Cause
A scan keeps its sets of distinct values in the node. If its pool refused it memory, the statement went on by the frugal plan. But if the node's governor saw it first, that stopped the whole request, with the code that would have changed plans.

## Fix
Before such a scan, the statement notes on its meter that it has a frugal way. A request that is stopped with that note is run again, by the frugal plan from the start.

## Cost
A distinct count that was stopped only for others' sake also takes the slower plan.

## Review
A second engineer found that the test failed with the fix too, since its node ran SQL in its own process, where there is no frugal plan. It now has workers, with the same rows, limits and assertion. It passed 13 times of 13, and fails without the fix.
A new test shows that there is one frugal run at most, and none once the request cannot start again, as when a Flight stream has sent rows.
W10's case was run eight times on an overloaded machine. It held seven times, and once a statement ran out of its 60 s. None got a 400.
On a node of 512 MiB, eight kinds of counts over 500,000 long values, with groups, filters and NULLs, were asked alone and six at once. Every answer was right, those of four that were run again included, and three requests ran out of time.
The governor stopped no lone query in those runs, so only the test has shown the rerun of one that is too large.
