# FI5: Among over 1,000 files that begin alike, each reload doubles the banners

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `ingest::file_identity::tests::no_number_of_files_that_begin_alike_is_too_many`

## How it showed
1,010 logs of builds with one banner had 20,000 rows too many after a second run.

## Cause
Only 1,000 notes were kept for a first line, and the one that was forgotten was always the one needed next.

## Fix
A note is never forgotten while its file is where it was. The test has the steps of the script, which fails on c796b1d and now passes.
