# N: A warning after a hang-up drops the end of a pipe

- **State:** fixed
- **Found by:** a tester of 08b98cd
- **Test:** `cli::reading::a_warning_that_cannot_be_written_stops_no_load`

## How it showed
The terminal of `app | stratum ingest` was closed, and the program's last line had the zone `CST`, which gets a warning. The lines of the last second were lost.

## Cause
`eprintln!` panics if it cannot write, and did so in the thread that held the unsent lines.

## Fix
The commands write to stderr with `say!`, which ignores that error. The tester's script failed on 08b98cd, and passes.

## Review
A second engineer read the change and ran the script again, and found nothing.
