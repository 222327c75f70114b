# N: `stratum ingest` stores half a line, and later the whole of it

- **State:** partly fixed
- **Test:** `cli::files::a_line_that_is_still_being_written_is_stored_once_it_is_whole`; open: `cli::files::known_issue_half_a_line_whose_writer_cannot_be_seen_is_stored_too`

## How it showed
A program that buffers its output leaves its file ending within a line for most of the time. Since [E03](E03-ingest-doubles-files.md)'s fix, each run stored that fragment, and the next run the whole line.

## Cause
The end of the file was taken for the end of a line.

## Fix
A last line without a line break is left for the next run if a program has the file open for writing, or if the file has grown since it was read. The command says so.
Otherwise it is stored, since many finished files lack the last line break, and nothing tells those from a file that will be opened again.

## Cost
A look through `/proc` for a file that ends within a line. It shows only the user's own programs, unless that is root, and other systems than Linux have none.

## Still open
If a file ends within a line, and its writer has closed it or is another user's program, `stratum ingest` stores that half, and a later run the whole line. Run it as the writer's user or as root, or load only rotated files.

## Review
A second engineer read the change and ran its tests, and tried nothing else. What is open is a choice, not a proof: a note could remember the half, but the line would then be stored in two pieces.
