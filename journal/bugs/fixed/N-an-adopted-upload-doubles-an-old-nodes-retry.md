# N: In an upgrade, an adopted upload doubles a retry that an old node takes

- **State:** fixed
- **Found by:** a tester of [an earlier fix](N-file-names-lag-behind-commits.md), on real processes
- **Test:** `file_ids::tests::a_file_gives_all_the_ids_of_its_commit_the_former_ones_too`. The case that showed the bug had 40 logs for 20 without the fix, and 20 with it.

## How it showed
A new ingester died between its upload and its commit, and a node of c796b1d stored the retry. [The next leader committed the upload](N-file-names-lag-behind-commits.md) too. So it did if the retry came afterwards.

## Cause
c796b1d gives other ids to logs whose keys are not sorted. An ingester asks for and commits both kinds, but `FileIds::to_ids` gave only the new.

## Fix
It gives both. So a recovery keeps both too.
