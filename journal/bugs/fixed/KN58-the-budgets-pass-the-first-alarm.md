# KN58: A node's budgets add up to more than its first alarm

- **State:** fixed
- **Test:** `shares::tests::the_budgets_add_up_to_less_than_the_first_alarm`, for every set of roles and every size. One of its cases failed before, as a `known_issue_`

## How it showed
At [the full load](../../true-rate.md#three-pairs-and-the-allocator), query nodes with full caches stood above 82% of `--memory`, where large queries are stopped and run again.

## Cause
The window and the ids came on top of the 65% that was budgeted. That made 91% on a query node, and 89% with every role.

## Fix
Work that would be refused keeps its share. The window, the caches and reading ahead divide what is left of 74%. In MiB, of 8 GiB:

| | query node: before | after | every role: before | after |
|---|--:|--:|--:|--:|
| window | 2,113 | 2,131 | 960 | 648 |
| cache of ranges and results | 1,584 | 819 | 720 | 249 |
| footers | 594 | 327 | 270 | 99 |
| reading and decoding ahead | 1,188 | 819 | 540 | 249 |

## Cost
Those smaller caches. With every role, a window of the old size would have left the others almost nothing. Beside the catalog role, a node without queries has 5% less for writes and merges.
It was not timed alone, and the full load was not run again. It was among the changes of [a storm that went worse](../KN56-queries-time-out-in-the-storm.md).

The sum leaves out what only a flood fills, or one large request borrows: the states of alerts, HTTP/2's buffers, the reserve for small writes, and SQL's workers. Below 1.25 GiB the allocator stops keeping freed pages before 75%, which stops no query.
