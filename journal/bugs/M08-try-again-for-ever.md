# M08: An idle node says "try again" for ever, and pages stick where many rows share a time

- **State:** fixed
- **Test:** `tests::bounds::pages_pass_more_rows_of_one_time_than_the_node_can_hold`, `tests::bounds::a_page_of_long_rows_ends_early`, `memory_pool::tests::what_could_never_fit_is_not_to_be_tried_again`, `tests::memory::the_distinct_values_of_one_group_spill`

## How it showed

A trace of 100,000 spans, `distinct(body)` of 600,000 lines and a page of 10,000 stack traces got a retryable 429 every time. Pages and the tail stopped part of the way through 200,000 rows of one second.

## Cause

Every refusal of the memory pool was called an overload. A page never ended for its bytes, and held all the earlier rows of its first time in order to count them off.

## Fix

The pool knows what the query itself holds, and its refusal is a 400 if that alone would not fit. A search's distinct values are grouped as rows, and so spill. A page ends by its bytes too, and has a `next`.
A cursor that skips over 1,000 rows or 1 MiB holds a digest of the last. One scan finds that row again, and the page's own drops the rows before it as they arrive (`scan::page`).

## Cost

A page may have fewer rows than its `limit` although more follow. Deep within one time, or a `sort`, it takes two scans. Such cursors are up to 44 characters longer; earlier ones still work.
