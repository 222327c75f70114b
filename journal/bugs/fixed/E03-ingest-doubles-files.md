# E03: `stratum ingest` stores a file again

- **State:** fixed
- **Test:** `cli::files::a_rotated_file_is_the_same_file_and_another_name_is_another_program`, `a_new_file_that_begins_as_the_rotated_one_doubles_nothing`, `runs_that_know_nothing_of_each_other_store_each_line_once`, `a_missing_year_is_guessed_from_when_the_file_was_written`, `a_line_is_stored_once_though_a_later_run_guesses_another_year`

## How it showed
A whole file was stored again once it was rotated to a name with a date. Up to 20,000 lines were doubled if a new file began with the old one's banner, if two runs overlapped,
or if one line's year was guessed otherwise. The exit status was 0.

## Cause
Identity belonged to the request. So every run had to cut a file into the same requests, byte for byte, which took notes on disk, and anything that changed one line or one cut doubled all of its request.
The service came from the name up to its first dot, date included.

## Fix
Identity now belongs to the line. Each gets a `log.record.uid`: a hash of the service, the host, the file's name before rotation, and the text up to the line's end. The node stores such a log once, in any
request, for as long as it is kept (E02, E07). The notes are deleted. A missing year is guessed from the file's time of modification, which stands still once it is rotated, and may lie 30 days ahead of that.
Such a time is sent as the log's observed time, which is no part of its identity, so a later run that guesses otherwise doubles nothing.

## Cost
- Each line of a named file has one more attribute, of 24 hex digits, and an id under `ids/`.
- A file that e3ae1b8 loaded is not recognised. docs/cli.md says what to do before upgrading.
- It caused two bugs: [equal openings of two generations](../N-equal-openings-of-a-file.md) were stored once, and [a half-written line](../N-a-half-written-line-is-doubled.md) twice.

## Review
A second engineer loaded 70,000 equal lines without times, again once the file had grown, and again rotated with a date and compressed; then 60,000 syslog lines and stack frames by four runs at once, and both files after a `kill -9`.
No line was doubled. The new generation's first line, equal to the old one's, was stored once, as the cost above says: a daily file that holds only `backup failed`, without a time, has to be piped.
The changed test, `ingest_keeps_equal_lines`, still loads its file twice.
