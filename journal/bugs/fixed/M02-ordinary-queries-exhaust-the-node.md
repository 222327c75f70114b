# M02: Ordinary queries take a node to 2 to 3 times `--memory`

- **State:** fixed
- **Test:** `tests::memory::an_allocation_that_no_estimate_knows_of_stops_only_the_largest_query`, `tests::memory::distinct_counts_of_many_groups_take_little`, `group::tests::lines_of_many_fields_are_merged_in_bounded_memory`, `tests::hundreds_of_new_errors_take_memory_in_proportion_to_the_lines`, `tests::bounds::work_on_a_thread_of_its_own_ends_with_its_request`, `memory::the_smallest_node_answers_a_searchs_first_screen`, `governor::tests::a_small_process_that_is_full_when_idle_still_answers`

## How it showed

Twenty people asked a 1 GiB node for percentiles, patterns or distinct traces over 6M records, and it reached 2 to 2.8 GiB. So did one `count(DISTINCT host)` by
message, one `/patterns` of lines with 14 fields, and one "Find the cause" with 500 new messages. The last two went on after their 504.

## Cause

The only bound was a set of pools, and each went by estimates. These allocations had none: what a task of summaries builds before it fetches, DataFusion's
hash table for each group of a distinct count, millions of candidate patterns, and a point for every line for each anomaly. Work on blocking threads never looked at the deadline.

## Fix

**A bound that needs no estimate** (`stratum-memory`). Each request runs under a meter, which the allocator charges. Whenever a meter has grown by 2 MiB, and every 25 ms, a governor reads the
process's resident size. Above 82% of `--memory` it stops the largest meters, if they hold over a 64th of it or 32 MiB; above 91%, if they hold over 4 MiB. Stopped work ends at its next poll or
checkpoint. The end of a request stops its meter too, which reaches the work on blocking threads.

**The sites.** A task of summaries leases memory before each of its three steps. All the groups of a distinct count share one hash table, in scans and in SQL's workers. Each round of merging
patterns keeps 8 MiB of candidates. An anomaly keeps only its hits. If the texts of `/patterns` do not fit in the node, it finds the patterns in a sample.

Asked alone of a 1 GiB node, the percentiles, patterns and distinct traces get the same answers as before, at peaks of 293, 518 and 292 MiB where they were 367, 704 and 427.
In one run of 200 people on 3.75M records of `wide`, with one node of 1 GiB on a busy machine, the node peaked at 562 MB and 10 everyday queries failed, against 570 MB and 8 before. [Later runs](../../memory-runs.md)
have `dense`, nodes of 8 GiB and day thirty.

## Cost

Each allocation adds to a thread-local sum, and one of 4 KiB or more also updates a table of owners. Twenty large queries at once on a 1 GiB node got some 429s, until they were made to [wait](N-large-queries-are-refused.md).
Where candidates are cut, lines with a dozen varying fields may fall into more patterns than before. An allocator cannot refuse, so a query overshoots by what it allocates between two checkpoints.

## Review

A second engineer asked 15 kinds of query of a store of 3.6M records that the old build had written, on nodes of 128 MiB to 1 GiB.

**The fix had a new bug on small nodes.** After a few queries an idle node of 256 MiB was resident at over 300 MiB, of which 74 were code and up to 90 huge pages. The governor then refused every query
over 4 MiB, for good: even `/fields`, which the web UI asks with each search. At 512 MiB a lone query got "try again" from an idle node. Now a node of 512 MiB or less uses no huge pages, and under 512 MiB
queries may always hold 64 MiB between them. A lone query was then told that it is too large from 48 MiB on a node of 512, and from 176 on one of 1 GiB ([since raised](N-large-queries-are-refused.md)). Nodes of 128 and 256 MiB then answered
pages, histograms and fields. With their code they peaked at 245 and 270 MiB, and held at most 121 and 160 MiB of anonymous memory between queries. What small pages cost in speed was not measured.

At 1 GiB the answers were the old build's. Alone and on a busy machine, percentiles took as long as before, and patterns 1.1 to 2.8 s against 1.2 to 1.7. Twenty at once got 17, 16 and no 429s.
Near the limit the verdict varies: the commonest of all bodies, for which the old build reached 906 MiB, got one 400 in six tries. Percentiles of every operation mostly get a 400 at 512 MiB, where the old build answered and reached 491 MiB on a node of 256.

The tests of the governor and of distinct counts failed with their fixes taken out, and that of work on its own thread ran on for its minute.
