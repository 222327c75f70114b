# N: A node of 128 MiB with every role passes its memory while it merges

- **State:** partly fixed
- **Test:** `tests::poison::the_smallest_compactor_keeps_within_its_share` and `tests::poison::the_smallest_compactor_merges_wide_rows` in `compact`; `memory::the_smallest_node_with_every_role_stays_within_its_memory`; in `worker`, `monitor::tests::a_small_node_leaves_them_the_room_of_its_code_but_not_of_its_data`;
  open: in `memory`, `governor::tests::known_issue_a_query_within_its_allowance_takes_the_smallest_process_past_its_limit`

## How it showed
With `--memory 128MiB` and 50 MiB of 2 kB lines of prose, a node peaked at 133 and 143 MiB in two runs, and e3ae1b8 at 142. Four other kinds of wide rows stayed
within 128 MiB, and all five within 256.

## Cause
A merge of two small files with full row groups may take 60 MiB, so every compactor was allowed that much. Such a node can spare 34.

## Fix
Jobs are stopped at what their node can spare. So that merges still fit, a compactor ends a row group at a tenth of that.

The same prose now peaks at 124 MiB, against 144 just before. Short lines, stack traces and rows of 60 attributes peak at 115, 90 and 96. No data file was set aside, and the counts were exact.

## Cost
A compactor whose jobs may hold under 160 MiB writes smaller row groups of wide rows. On the smallest node more summaries of prose stay unmerged: 6 in that run, against 2.
Files with full row groups, which a larger node or an earlier release wrote, may be set aside by it. They stay readable.

## Under queries
With 50 MB of 2 kB lines whose words are drawn evenly from 20,000, such a node still peaked at up to 135 MiB before any query, and at 144 to 169 under four distinct counts at once. There were two more causes.

1. **55 to 70 MiB of that were pages of the program's file,** each of which stays resident once it has run. A node of up to 512 MiB now gives them back while it is over three quarters of its `--memory` (`stratum/src/code.rs`).
   They stay in the kernel's cache, and those in use are mapped again. A container could always reclaim them, so this changes what the node itself, `ps` and a killer that goes by resident size see.
2. **SQL's workers could always have 64 MiB,** whatever the node held, so the two together had 156 MiB of anonymous memory, which nothing can reclaim. Now only the node's code is left out of that sum, and the least is 32 MiB.

With both, one run peaked at 102 MiB while it merged and at 119 under those counts, and node and workers had at most 112 of anonymous memory. The test peaked at 102 to 116 in 13 runs.

It costs a small node that is nearly full the faults that map its code again, up to forty times a second. They were not timed. SQL spills or is refused sooner on a node that has under 64 MiB to spare.

## Still open
Queries that run in the node itself may always hold 64 MiB between them. Four lists of the patterns of those lines took the node to 133 MiB, of which 109 were anonymous. Give a node with every role 256 MiB: the distinct counts then peaked at 178, and were answered.

Without that allowance a search's first screen could be refused while a merge runs: the node holds 40 to 55 MiB of its own after writes, and a merge up to 34 more.
To refuse so small a node at its start would stop one that e3ae1b8 documents and runs.

## Review
A second engineer found that the test of wide rows failed whenever it ran first in its process. With row groups of an eighth, a first merge took all of its 34 MiB, and tables that are built on first use tipped it over.
With a tenth it fits in 33,000 KiB. The test is unchanged, and fails without the limit on row groups. The peaks above were measured with an eighth.
Another saw that test fail with an eighth and pass with a tenth, and found what is still open with a real node. Its count of the rows was exact.
