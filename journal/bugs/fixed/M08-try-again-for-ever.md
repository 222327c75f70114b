# M08: An idle node says "try again" for ever, and pages stick where many rows share a time

- **State:** fixed
- **Test:** `tests::bounds::pages_pass_more_rows_of_one_time_than_the_node_can_hold`, `tests::bounds::a_page_of_long_rows_ends_early`, `memory_pool::tests::what_could_never_fit_is_not_to_be_tried_again`, `tests::memory::the_distinct_values_of_one_group_spill`, `deduplicate::tests::a_long_key_is_not_repeated_for_each_value`

## How it showed

A trace of 100,000 spans, `distinct(body)` of 600,000 lines and a page of 10,000 stack traces got a retryable 429 every time. Pages and the tail stopped part of the way through 200,000 rows of one second.

## Cause

Every refusal of the memory pool was called an overload. A page never ended for its bytes, and held all the earlier rows of its first time in order to count them off.

## Fix

The pool knows what the query itself holds, and its refusal is a 400 if that alone would not fit. A search's distinct values are grouped as rows, and so spill. A page ends by its bytes too, and has a `next`.
A cursor that skips over 1,000 rows or 1 MiB holds a digest of the last. One scan finds that row again, and the page's own drops the rows before it as they arrive (`scan::page`).

## Cost

A page may have fewer rows than its `limit` although more follow. Deep within one time, or a `sort`, it takes two scans. Such cursors are up to 44 characters longer; earlier ones still work.

## Review

A second engineer paged through 45,000 rows, most of them at three times and half of them equal to others, with some of 300 KB. Each page had a random limit and went to one of three nodes that shared every scan.
Both orders, `sort`, `limit`, `fields`, `parse`, `in_trace:`, answers in lines and the tail gave every row once. Distinct counts agreed with a count of what was sent, and 1,974 random questions with DuckDB.

Two things were wrong:

- **A distinct count repeated its group's key for each value.** `distinct(u) by body` over 60,000 stack traces spilled 320 MiB and took over twice as long as in the old build. Long keys now get short stand-ins
  (`aggregate::abbreviate`), and it spills nothing. Their table has 8 MiB, and keys that come after it is full are still repeated.
- **A table of long rows ends early too,** and the command line advised `| limit N`, which could not help. It now says how many rows it has, and to leave out `fields`
  (`cli::answers::a_table_that_is_cut_says_where_and_what_to_do`).

The other tests above failed with their fixes taken out.
