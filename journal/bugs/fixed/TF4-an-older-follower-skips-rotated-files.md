# TF4: The follower of 0.2 skips rotated files if a new one made its state

- **State:** fixed
- **Test:** `ingest::file_identity::state::tests::every_destination_gets_a_marker_of_the_first_start`
- **Caused by a fix:** FW2

## How it showed
Independent testing found it. A new follower created `--state-dir` and stopped. The log was rotated twice, and the follower of 0.2 then stored 200 of 300 lines. The usual way back, with a folder that 0.2 made, loses nothing.

## Cause
The marker of the first start no longer names its destination, so 0.2 finds none and takes its start for the first.

## Fix
Each start makes both markers, and gives them the earlier time. That replaces the special case for 0.2's marker, which had a fault of its own: it never made the shared one, so a new key after an upgrade still forgot the first start.

## Checks
With the real programs, 0.2 stored 200 of 300 lines before the fix, and 300 after it. The test was written with the fix, and was not run without it.
