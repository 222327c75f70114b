# M06: Single hostile queries, unfinished bodies and unread replies exhaust the node

- **State:** fixed
- **Test:** `memory::a_query_that_outgrows_the_node_is_stopped_and_the_node_goes_on`, `batch_size::tests::a_dictionary_counts_as_its_spelled_out_values`, `tests::bounds::unfinished_bodies_are_bounded_and_keep_out_nobody_else`, `reply_budget::tests::one_tenants_unread_replies_are_bounded_and_keep_out_no_other`

## How it showed

Each of these took a 1 GiB node past 1.5 GiB: a dictionary of one long text over Flight, `stats` with 64 copies of a long body, 500 scans in one statement, a trace of
37M empty events, a `prefix` of 2 MB, 800 unfinished bodies, and 6,000 unread replies.

## Cause

None was charged to a pool, or only once it had been built.

## Fix

The meters of [M02](M02-ordinary-queries-exhaust-the-node.md) stop the wide `stats`, the scans and the trace. Aggregations take their input in slices of 2 MiB, and formulas and
the decoding of spans have checkpoints, so little is allocated between two looks. The prefix meets the budget of [M05](M05-patterns-hold-every-query-thread.md). A dictionary counts as its
spelled-out values, so the worker cuts it into pieces that stay small. Bodies are charged as they arrive, and replies over 8 KiB until they are sent.

One hostile statement, a long constant searched with flags that differ by row, took 200 MB in its worker. It is held to 64 MiB again
(`a_text_that_is_copied_for_every_row_of_flags_is_answered`).

## Cost

A body or a reply gets a 429 while its sender's share is full of unfinished or unread ones.

## Review

A second engineer looked for one huge allocation between checkpoints, with 32 requests over a resource of 200 KB that 8,000 rows share, and over lines of 880 KB: pages, sorts, tails, groups of 30 copies, traces and SQL.
No node of 1 GiB passed 864 MiB.

One search filled the disk instead, with some 17 GB of spills: only SQL's workers looked at the free space. Now the searches of a node may spill half of what would be free without them, and then [get a 429](N-no-room-to-spill-is-final.md)
(`memory_pool::tests::spills_cannot_fill_the_disk`, which checks the limit that is set; no disk was filled again).

The tests of dictionaries, bodies and replies failed with their fixes taken out.
