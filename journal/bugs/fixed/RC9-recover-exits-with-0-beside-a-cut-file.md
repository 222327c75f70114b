# RC9: `recover` exits with 0 beside a data file that is cut short

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `accidents::histories::the_records_of_a_lost_file_are_stored_when_they_are_sent_again`. It was seen to fail with the server of c796b1d.

## How it showed
An older file had been cut by a copy that was interrupted. The recovery named nothing, and queries then failed.

## Cause
A file that was not opened counted as sound if its name was listed.

## Fix
The listing's lengths are compared with the checkpoint's. A file that is shorter is damaged.

## Review
A second engineer cut files at random, which held, and overwrote bytes inside one, which [did not](N-recover-passes-a-file-that-is-damaged-inside.md).
