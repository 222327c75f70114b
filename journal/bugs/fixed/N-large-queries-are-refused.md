# N: Large queries are refused where they could wait, and get 200 or 400 by chance

- **State:** fixed
- **Test:** `tests::reruns` in `api`; `governor::tests::work_within_its_assured_size_is_never_too_large` and `larger_work_…` in `memory`;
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
2. A query is assured a fixed part of `--memory`: 389 MiB of 1 GiB, and half on larger nodes. Within that it never gets a 400. It may hold more while there is room, and gets a 400 if it is then stopped alone or after its turn.
3. States of over 4 MiB are sent only into an empty queue, and their scan then decodes only a few morsels at a time.
4. A tile that outgrows the pool is counted again alone, and if that fails its rows are scanned.

[The runs](../../memory-runs.md) have the results.

## Cost
A query that runs again does its work twice. Where the cores cannot finish all that wait, more of them now end in a 504 than in a quick 429: of twenty `/patterns` on two cores,
1 was answered in 30 s and 19 ran out of time, where 4 were answered and 16 refused. A query beyond its assured size gets a 200 or a 400 according to what else the node holds.
Both statuses, 429 and 504, say to try again. A Flight stream that has sent rows cannot start again.

## Review
A second engineer found that the fixed size, at first a hard limit, refused what 62a37f9 had answered: at 512 and 576 MiB five kinds of grouping over 300,000 long values, with the node half empty, and at 1 GiB a Flight stream. It is now only an assurance, and with every role those nodes answer them, but for the grouping in SQL at 512 MiB.
Eighteen people asked for large groups, joins, progressive answers and Flight streams of one node and of two, beside ingest and a tail. Over 253 reruns no answer was wrong, the tail gave each row once, and lone queries were answered afterwards.
Twenty `/patterns` on starved cores got no answer on either commit, so the 504s cost no answers there. In the mixed crowd, 3 to 9 groupings were answered in 75 s, against 4 at 62a37f9: such a crowd gets far fewer than it would one at a time. `tests::reruns` fails without reruns, and if a second run repeats a Flight schema.
The outside counts held on query nodes of 128 and 256 MiB.
Another read the change to an assurance. A query is stopped only when the node is short, and a claim that doubles reaches the assured size, so reruns end in an answer, a 400 or the deadline.
On a node of 512 MiB over 170 MB, large distinct counts and a grouping with a group for each row were right, or ran out of time on an overloaded machine. Six at once peaked at 459 MiB, and small ones among them were answered.
