# TH4: Three seconds of a folder's read errors double a keyed retry

- **State:** fixed
- **Test:** `accidents::failing_disk::a_retry_waits_for_a_disk_that_can_be_written_and_not_read`, `a_retry_waits_out_the_passing_errors_of_its_ids_own_files`
- **Caused by a fix:** [TC2](TC2-a-bad-sector-in-the-catalog.md)'s

## How it showed
Independent testing found it. A folder's reads give `EIO` for 3 s, while writes and syncs work. A keyed retry gets its 200 at once, and is stored again: 220,000 rows for 200,000. It broke 2 of 2 runs. 040acfe7 waits, and held 2 of 2.

## Cause
There were two.

1. `read_control_object` gives zeros for a bad sector, and had come to serve `ids/` and `id-copies/` too. Their reader saw two wrong checksums and no error, so it did not wait its 20 s.
2. A sector counted as bad if a file beside it could be *written*. That says nothing of whether the disk can be read. So every other object also passed for damaged in such an outage.

## Fix
The probe is read back, after it has been dropped from the kernel's cache. Ids get errors and never zeros, which follows from the table of folders. What an error means is decided in one place: see [TC7](TC7-a-disk-outage-doubles-retries.md).

Both tests run a real node on a folder, with a preloaded library that fails its system calls. Both were seen to fail without the fix.

## Cost
A retry waits for as long as the disk cannot be read. A read that succeeds does no more than before.
