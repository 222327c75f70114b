# N: `stratum ingest` stores half a line, and later the whole of it

- **State:** proved: no fix is possible for what is left, and [the manual](../../docs/log-files.md#a-file-that-is-still-being-written) states it
- **Test:** `cli::files::a_line_that_is_still_being_written_is_stored_once_it_is_whole`, `a_last_line_that_ends_where_a_buffer_does_waits_until_the_file_is_finished`, `half_a_line_whose_writer_cannot_be_seen_is_stored_and_later_the_whole`

## How it showed
A program that buffers its output leaves its file ending within a line for most of the time. Since [E03](fixed/E03-ingest-doubles-files.md)'s fix, each run stored that fragment, and the next run the whole line.

## Cause
The end of the file was taken for the end of a line.

## Fix
A last line without a line break is left for a later run, and the command says so, on any sign that the file is not finished:
- A program has it open for writing, as far as `/proc` shows.
- It grows while it is read, or before it has stood still for 2 s.
- It was written within the hour, is neither rotated nor compressed, and may have a writer that cannot be seen: its length is a multiple of 4,096, as a full buffer leaves it, or it belongs to another user and the command is not run by root.

Otherwise it is stored, since many finished files lack the last line break.

No fix exists for the rest. A closed file holds `on`. In one history it is finished, and this is the only run. In another, `e` and a line break are appended after the run has ended. The run sees the same in both, and must store `on` in the first.
Rows cannot be changed, so the second then has `on` beside `one`, or beside `e`. The whole line is stored, so that a search finds it.

## Cost
A look through `/proc`, and a wait of up to 2 s, for a file that ends within a line. The last line of a finished file is left to a run an hour later if the file is another user's, and otherwise in one case of 4,096.

## Still open
If a program closes its file within a line, or writes it from another machine or container, and goes on over 2 s later, `stratum ingest` may store that half, and a later run the whole line. Load only rotated files.

## Review
A second engineer read the first sign and ran its test. Another read the later signs, and found no line that is left out without a message. The proof holds.
The test of the wait of 2 s passes in a function for the sleep, which appends to the file, so it depends on no timing.
A third engineer took the wait out, and saw that test fail.

## How it ended
A file that ends with `on` for good looks like one to which an unseen writer adds `e` later. So a load stores the half, and later the whole. A follower waits an hour first.
