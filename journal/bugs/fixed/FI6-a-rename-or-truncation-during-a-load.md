# FI6: A rename or a truncation during a load doubles lines

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `ingest::source::tests::a_pass_gives_the_text_that_was_opened_or_fails`

## How it showed
A file that was renamed just after it was opened was stored again. After `copytruncate` the command read on in the new generation, at the old place.

## Cause
The name was looked up about ten times, and one that was gone passed for a pipe. Nothing checked that the file still had what had been read.

## Fix
A file is opened once, and its text, length, inode and times all come from that descriptor. After each read, its first 4 KiB and the end of the read before must be as they were; otherwise the command says so and exits with 5. The two scripts fail on c796b1d and now pass.
