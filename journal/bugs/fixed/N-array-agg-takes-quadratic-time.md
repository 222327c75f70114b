# N: A large `array_agg` runs out of time, not memory, and a test fails now and then

- **State:** fixed
- **Test:** `tests::hostile::memory::a_large_constant_that_is_copied_for_every_row_ends_alone`, which is unchanged; `dialect::array_agg::tests::the_running_total_is_what_measuring_would_give`

## How it showed

On a busy machine the first test failed: `SELECT array_agg(v) FROM range(1000000000) g(v)` ran out of its 300 s, where it should have been refused as too large.
A node of 512 MiB spent 51 s of CPU on it, and then answered with a 504.

## Cause

DataFusion asks an accumulator for its size around every batch, and its `array_agg` measures every batch that it holds. The plan for little memory has batches of 1,024 rows, so it held tens of thousands.

## Fix

A plain `array_agg` without `GROUP BY` keeps a running total. One with `DISTINCT`, `ORDER BY` or `IGNORE NULLS` is left as it was.

## Cost

None.

## Review

A second engineer ran `array_agg` of 120,000 rows, whole, filtered, grouped and in a window, on one node and on three that shuffle. All agreed with PostgreSQL.
