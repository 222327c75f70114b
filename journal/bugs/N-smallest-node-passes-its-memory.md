# N: A node of 128 MiB with every role passes its memory while it merges

- **State:** partly fixed
- **Test:** `tests::poison::the_smallest_compactor_keeps_within_its_share` and `tests::poison::the_smallest_compactor_merges_wide_rows` in `compact`; open: `known_issue_the_smallest_node_with_every_role_passes_its_memory`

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
With 50 MB of 2 kB lines whose words are drawn evenly from 20,000, such a node peaked at 135, 130 and 129 MiB before any query, and 62a37f9 at 159. A distinct count of those lines then took it to 145 or 150 MiB before it was refused,
since the queries of a small node may always hold 64 MiB. That was on a folder, where the test reached 144 to 156 MiB in eight runs, with four such counts at once. On S3, with one at a time, it stayed at 121 to 128.
No cure has been tried. Give a node with every role 256 MiB.

## Review
A second engineer found that the test of wide rows failed whenever it ran first in its process. With row groups of an eighth, a first merge took all of its 34 MiB, and tables that are built on first use tipped it over.
With a tenth it fits in 33,000 KiB. The test is unchanged, and fails without the limit on row groups. The peaks above were measured with an eighth.
Another saw that test fail with an eighth and pass with a tenth, and found what is still open with a real node. Its count of the rows was exact.
