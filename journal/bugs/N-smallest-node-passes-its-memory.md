# N: A node of 128 MiB with every role passes its memory while it merges

- **State:** partly fixed
- **Test:** `tests::poison::the_smallest_compactor_keeps_within_its_share` and `tests::poison::the_smallest_compactor_merges_wide_rows` in `compact`;
  open: `memory::known_issue_the_smallest_node_with_every_role_passes_its_memory`, and in `memory`, `governor::tests::known_issue_a_query_within_its_allowance_takes_the_smallest_process_past_its_limit`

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

## Still open
With 50 MB of 2 kB lines whose words are drawn evenly from 20,000, such a node peaked at up to 135 MiB before any query, at 144 to 169 under four distinct counts at once, and at 204 after a mix of SQL, three statements at a time.
Of that, 55 to 70 MiB are pages of the program's file, which the kernel can reclaim. The rest it cannot: queries in the node may always hold 64 MiB between them, and so may SQL's workers. Node and workers together had 156 MiB of anonymous memory.
Give a node with every role 256 MiB: the distinct counts then peaked at 178, and were answered.

Two cures were tried, and undone on review:
- **Giving back the pages of the program's file** with `madvise`. The peak under those counts fell to between 102 and 119 MiB, and lists of patterns still reached 133. But those pages stay in the kernel's cache and could always be reclaimed, so the node needed no less memory than before.
- **Leaving SQL's workers as little as 32 MiB** when the node's own data leaves no more. Node and workers then had at most 112 MiB of anonymous memory. But a distinct count of the first 400 characters of those lines, which 646a48f answered ten times in ten, ran out of time in five.

Without that allowance a search's first screen could be refused while a merge runs: the node holds 40 to 55 MiB of its own after writes, and a merge up to 34 more.
To refuse so small a node at its start would stop one that e3ae1b8 documents and runs.

## Review
A second engineer found that the test of wide rows failed whenever it ran first in its process. With row groups of an eighth, a first merge took all of its 34 MiB, and tables that are built on first use tipped it over.
With a tenth it fits in 33,000 KiB. The test is unchanged, and fails without the limit on row groups. The peaks above were measured with an eighth.
Another saw that test fail with an eighth and pass with a tenth, and found what is still open with a real node. Its count of the rows was exact.

A third undid the two cures above. The test with a real node waited for the backlog of merges to end, which it did not within minutes in two runs by hand. It now queries at once, until the limit is passed: in six runs the first round took 646a48f to between 141 and 167 MiB. The governor's test needs no process, and depends on no timing.
