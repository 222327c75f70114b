# FI4: What is not text is stored as nonsense

- **State:** fixed
- **Found by:** an outside tester, finding 6; it repeated on c796b1d. Testers of c796b1d found the other formats
- **Test:** `ingest::unpack::tests::all_valid_gzip_and_zstd_is_read`, `only_text_passes`, `cli::files::a_file_that_cannot_be_read_to_its_end_stops_no_other`, `ingest::file_identity::tests::histories`

## How it showed
The output of pzstd, UTF-16, lzma, tar and what was packed twice became rows of nonsense, with exit 0. A `.gz` that was cut short stored none of its last request's lines, and stopped all later files.

## Cause
Whatever lacked one of seven signatures passed for text, and what had been unpacked was not looked at.

## Fix
Skippable frames, large windows, padding and layers of packing are read. Then the first 64 KiB, or a pipe's first read, must look like text: few kinds or few runs of control characters. Signatures only choose the advice, and catch tiny archives.
A packed file is checked to its end before a line is sent. One that is merely cut short gives its whole lines. A bad file is named, the others are loaded, and the exit code is 5. Zeros before a line or at a file's end are no text, and are not stored.
An archive further on is left out, the text around it is stored, and the exit code is 5 (`ingest::noise`). The three scripts fail on c796b1d and now pass.

## Review
A second engineer tried 20 odd archives. All valid ones were read, and cut or mixed ones gave 5. EBCDIC, an `ar` archive, and packed bytes that follow 500 lines of text still passed for text then. Now they do not (`only_text_passes`, `ingest::noise::tests::only_the_text_around_an_archive_passes`).
A third tried lines in several scripts that quote bytes, and found that [some text was left out too](N-text-is-left-out-as-noise.md).
