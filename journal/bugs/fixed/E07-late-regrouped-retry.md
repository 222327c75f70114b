# E07: A regrouped retry is doubled after five minutes, or after an hour if its blocks are whole

- **State:** fixed
- **Test:** `a_regrouped_or_cut_retry_is_known_hours_later`, `each_kind_of_id_lasts_as_long_as_its_rows_and_then_leaves_the_bucket`

## How it showed
Spans that came again in two pieces after 325 s were all stored twice.

## Cause
Ids of records expired after five minutes, and those of blocks after an hour.

## Fix
Every id is kept until its rows are gone for good, and all three kinds are merged in levels. A record's id has its row's time, so it needs nothing more to expire by. The checker now sends old cut batches again too.

## Cost
See [record-ids.md](../../record-ids.md#what-it-costs).

## Review
The run in [E06](E06-cut-block-with-coarse-times.md#review) regrouped blocks after their ids had been archived, though not hours later. Keeping ids so long made [their list grow](N-the-list-of-id-segments-grows.md), which is fixed.
