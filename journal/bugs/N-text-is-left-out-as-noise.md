# N: `stratum ingest` leaves out lines that quote a few bytes, or follow an archive

- **State:** partly fixed
- **Found by:** a tester of the fix of FI4
- **Test:** all of `ingest::noise::tests`, and `ingest::unpack::tests::only_text_passes`; open: `ingest::noise::tests::known_issue_a_line_that_quotes_many_bytes_after_a_few_characters_is_left_out`

## How it showed
Every run left out these lines, with exit 5. c796b1d and 79a50df stored them.
- A line in Russian, or a short one, that quotes the greeting of TLS, and `ERROR db down` between two such lines.
- Short lines of Docker's API, and IRC's with colours.
- The first line of `c.log` in `cat a.log b.gz c.log`.
- All of a file in Latin-1 that begins with the postal code `07070`.

## Cause
Only 16 bytes of ASCII at a line's start made it text. Any other line with four kinds of control characters could pass for an archive, and was left out whole. Five digits passed for cpio's signature.

## Fix
Characters of UTF-8 count too, and so does a short line that has nothing else. A stretch is no archive if it is UTF-8, or has under 64 bytes and no signature of gzip or zstd. Text that ends a line of a stretch is stored. cpio needs a zero byte.
The tester's script failed on a real node before the fix, and passes with it.

## Still open
A line that has no 16 printable characters in a row near its start, and goes on with 64 bytes or so that are no text, looks like an archive that follows a file's unfinished line. It is left out, and the exit code is 5.
