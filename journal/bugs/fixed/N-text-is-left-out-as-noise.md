# N: `stratum ingest` leaves out lines that quote a few bytes, or follow an archive

- **State:** fixed
- **Found by:** a tester of the fix of FI4
- **Test:** `ingest::noise::tests::whatever_has_no_checksum_that_holds_is_kept_and_reported`, `exactly_a_sound_archive_is_left_out`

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

## A second pass
That left out `recv: <100 bytes>` still, since bytes were judged by how they look. Now nothing is left out unless a line begins with the signature of an archive, or as UTF-16. Other bytes are stored, with `\xNN` for those that are no UTF-8.
Within an archive, a line that begins with a word is text, and so is any text that is joined to its end. The former `known_issue_` test's line is now in `any_line_keeps_the_bytes_that_it_quotes`.

A tester of 831e09a found that a whole log was refused if its first 64 KiB quoted some 35 KB of bytes, or had an archive, or if its first line had six zero bytes. A file that opens as text, or most of whose first lines do, is now text unless it has a signature. That script failed on 831e09a and passes.

`only_the_text_around_other_bytes_passes` expected random bytes without a signature to be left out. It is now `only_the_text_around_an_archive_passes`.

## A third pass
gzip and zstd are now unpacked to find where they end, and all that follows is kept (`any_line_is_kept_after_sound_gzip_or_zstd`). On a real node, 08b98cd stored 1 of 5 such lines.

## Cost
Bytes without a signature after some text, and an archive that is joined to an unfinished line, are stored as nonsense. From 4 KiB on the command says so, and exits with 5.

## Still open
Where a damaged archive or a zstd frame without a checksum ends cannot be known, and the command has no decoder for xz, bzip2, lz4 or zip. Their ends are judged by their bytes. To keep all in doubt would store the archives themselves, as rows that nobody can delete.
A line that begins with no word and no 16 characters of text, has a control character, and comes within 4 KiB after such an archive is left out with it. The exit code is 5.

## Review
A second engineer tried archives, programs and encrypted files after some text, and lost no line. The replaced test is less strict by design, as the cost above says. Nothing tested the report of that, so `a_long_stretch_of_other_bytes_is_reported` was added.
A further one put sound and cut archives of five kinds into 120 texts, also across an upgrade. One [lost part of a line](N-a-cut-frame-takes-part-of-a-line.md).

## How it ended
[Only gzip or zstd whose checksum holds is left out](../../lines-that-were-lost-or-misread.md#archives-within-a-text), and the guesses are deleted. What is under "Still open" is now stored, at the cost that it names.
