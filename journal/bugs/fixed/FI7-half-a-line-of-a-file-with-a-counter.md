# FI7: Half a line is stored if the live file's name has a counter

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `cli::files::a_last_line_that_ends_where_a_buffer_does_waits_until_the_file_is_finished`, `ingest::writers::tests::half_a_line_of_a_fresh_file_is_held_back_if_it_grows_while_it_is_watched`

## How it showed
`app.log.0` and `app.2027-01-04.0.log` had their unfinished last lines stored, and later the whole lines.

## Cause
The signs of a writer were applied only to files whose names looked live.

## Fix
They are applied to every file that is not packed. Both tests used to assert the opposite of a name with a counter, which is how they fail on the old code. A writer that shows no sign is [another bug](../N-a-half-written-line-is-doubled.md).
