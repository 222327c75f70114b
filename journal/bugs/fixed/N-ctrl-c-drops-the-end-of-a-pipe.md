# N: Ctrl-C drops the last second of a pipe

- **State:** fixed
- **Found by:** a tester of 831e09a
- **Test:** `cli::reading::a_pipe_that_is_stopped_keeps_its_last_lines`

## How it showed
Ctrl-C or SIGTERM on `app | stratum ingest` dropped the lines that waited to share a request, and all that the program logged as it stopped. Nothing was said.

## Cause
The command did not handle signals, and a pipe cannot be read again.

## Fix
It reads on to the pipe's end, or for 3 s, stores what it has, prints the count, and then dies by that signal (`ingest::stop`). If the lines are not stored 6 s later, it says so. The tester's script failed on 831e09a, and passes.

## Review
A second engineer stopped pipes with `timeout` and SIGHUP, and found [both still dropped lines](N-a-second-signal-drops-the-end-of-a-pipe.md).
