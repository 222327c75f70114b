# WF14: A killed follower loses the last lines of a deleted file

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `cli::follow::restarts::half_a_line_of_a_deleted_file_outlasts_a_kill_though_the_node_was_up`

## How it showed

A container died within a line, its pod was deleted, and ten seconds later the follower was killed. The half line, and the traceback that waited with it, were never stored, though the node was up.

## Cause

A deleted file was copied to `--state-dir` only while the node was away. But its lines also wait for their ends, and in a backlog. A last line without a line break did not count as unsent at all.

## Fix

The condition is gone: a deleted file is copied at the next poll if any of its text is unacknowledged. A copy cannot grow, so its last line is sent at once.

## Cost

A file that is deleted just after a write is copied, at 16 MiB a poll, until that write is acknowledged. A kill within the 200 ms before that poll still loses what was unsent.
