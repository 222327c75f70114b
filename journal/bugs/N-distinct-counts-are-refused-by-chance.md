# N: Large distinct counts are refused or answered by chance

- **State:** fixed
- **Test:** `tests::reruns::distinct_counts_that_are_too_large_for_the_node_take_the_frugal_plan`

## How it showed
[W10](W10-sql-frugal-plan.md)'s own case failed on be38df1: two distinct counts over 170 MB, on a node of 512 MiB, got a 400. Asked five times on each of two later starts, it was answered five times and once.

## Cause
A scan keeps its sets of distinct values in the node. If its pool refused it memory, the statement went on by the frugal plan. But if the node's governor saw it first, that stopped the whole request, with the code that would have changed plans.

## Fix
Before such a scan, the statement notes on its meter that it has a frugal way. A request that is stopped with that note is run again, by the frugal plan from the start.

## Cost
A distinct count that was stopped only for others' sake also takes the slower plan.
