# WF9: A kill and a `copytruncate` double the start of a log

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `cli::follow::restarts::a_kill_just_after_a_logs_first_times_and_a_copytruncate_double_nothing`

## How it showed

A log had one line. The follower shipped 500 more and was killed within a second, and `copytruncate` ran while it was down. The next follower stored 1,002 rows for 502.

## Cause

A copy gets its original's label only if the saved text is timed. Lines were sent at once, and the state that showed their times was saved up to a second later.

## Fix

When a read makes a file's text timed, the state is saved before the request leaves.

## Cost

One more write of the state in the life of each file. If that write fails the lines are sent all the same.
