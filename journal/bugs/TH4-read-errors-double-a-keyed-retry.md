# TH4: Three seconds of a folder's read errors double a keyed retry

- **State:** open
- **Test:** none
- **Caused by a fix:** a4bb18ea, by a reading of the code

## How it showed
Independent testing found it. A folder's reads give `EIO` for 3 s, while writes and syncs work. A keyed retry gets its 200 at once, and is stored again: 220,000 rows for 200,000. It broke 2 of 2 runs. 040acfe7 waits, and held 2 of 2.

## Cause
`read_control_object` in `folder.rs` now also serves `ids/` and `id-copies/`, and gives zeros for what it cannot read. The reader of ids sees two wrong checksums and no error, so it does not wait its 20 s. Again "unknown" was read as "nothing".

## What is left to try
Do not send those two prefixes through `read_control_object`: they have their own handling of errors, and a second copy. It was found too late for a full run of CI on a cure.
