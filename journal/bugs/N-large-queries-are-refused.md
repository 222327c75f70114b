# N: Large queries are refused where they could wait, and get 200 or 400 by chance

- **State:** fixed
- **Test:** `tests::reruns` in `api`; `governor::tests::whether_a_retry_could_help_does_not_depend_on_how_full_the_process_is`;
  `tests::memory::groups_that_are_as_many_as_the_rows_do_not_pile_up_before_their_merge` and `tests::memory::patterns_too_many_to_count_from_summaries_are_counted_from_rows` in `query`

## How it showed
On a query node of 1 GiB over 6M records, since [M02](M02-ordinary-queries-exhaust-the-node.md):
- Of twenty people who asked for percentiles at once, 14 got a 429.
- The commonest bodies, asked alone, got a 400 or a 429 now and then.
- `/patterns`, asked alone, got a 400 each time, once all the rows had summaries.

## Cause
1. A query that the governor stopped, or that the pool refused, had failed.
2. It was called too large if it was the only large one when the *process* passed its limit. That depended on caches, merges and the allocator's spare pages.
3. Where nearly every row is a group, a morsel's partial states take ten times the bytes that were fetched. Only the fetched bytes were bounded, so the states of all morsels waited together for the merge, which spills.
4. The counts of patterns in summaries are added up in a table that cannot spill, for up to 40 tiles at once.

## Fix
1. Such a query waits and runs again, with twice what it had reached reserved. Large ones take turns by tenant and person (`api::reruns`). It gets a 429 only as its deadline nears.
2. A 400 means that the query held more than a fixed part of `--memory`: 389 MiB of 1 GiB, and half on larger nodes.
3. States of over 4 MiB are sent only into an empty queue, and their scan then decodes only a few morsels at a time.
4. A tile that outgrows the pool is counted again alone, and if that fails its rows are scanned.

[The runs](../memory-runs.md) have the results.

## Cost
A query that runs again does its work twice. Where the cores cannot finish all that wait, more of them now end in a 504 than in a quick 429: of twenty `/patterns` on two cores,
1 was answered in 30 s and 19 ran out of time, where 4 were answered and 16 refused. A query just beyond the fixed limit is refused though an empty node might have had room,
and one that is very near it can still fall on either side. A Flight stream that has sent rows cannot start again.
