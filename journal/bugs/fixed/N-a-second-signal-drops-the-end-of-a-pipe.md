# N: `timeout` or a hang-up drops the last second of a pipe

- **State:** fixed
- **Found by:** a tester of the fix of [Ctrl-C on a pipe](N-ctrl-c-drops-the-end-of-a-pipe.md)
- **Test:** `cli::reading::a_pipe_keeps_its_last_lines_if_it_is_stopped_twice_as_timeout_does`, `a_pipe_keeps_its_last_lines_at_a_hang_up`

## How it showed
`app | timeout 2 stratum ingest` dropped its last line in 14 of 200 runs. SIGHUP always did.

## Cause
`timeout` signals its child and then its group, and a second signal ended the command at once. SIGHUP was not handled.

## Fix
SIGHUP counts as a stop. Only a Ctrl-C that comes 250 ms or more after the first signal ends the command early. The tester's script failed before, and passes.
