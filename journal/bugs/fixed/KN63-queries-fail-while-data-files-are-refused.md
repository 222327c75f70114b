# KN63: Queries fail if the leader dies while the bucket refuses only data files

- **State:** fixed
- **Test:** `accidents::backups::queries_stay_fresh_if_the_leader_dies_while_only_data_files_are_refused`

It was a known issue, and independent testing narrowed it. A new leader must upload the file that the last commit carries, and could not. Nodes read the catalog themselves only if a probe under `probe/` is refused, and that was taken.

They now also do so while no leader answers and the last commit's file is missing. Nothing of that version was acknowledged, so the one before it is fresh. If the high-water mark or the node itself knows of that version, the file has been lost since, and answers are marked stale as before.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
