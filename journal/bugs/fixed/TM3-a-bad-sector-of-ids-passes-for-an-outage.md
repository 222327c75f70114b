# TM3: `verify` and `backup` take a bad sector in a file of ids for an outage

- **State:** fixed
- **Test:** `accidents::failing_disk::verify_and_backup_call_a_bad_sector_of_the_ids_damage`
- **Caused by a fix:** 082feffa

Found by independent testing. If a sector of a folder's file of ids gives EIO, `verify` says that the catalog is unavailable, and neither calls the file damaged nor gives the cure. So does `backup`, if both copies have one. Both still fail, and name the path.

**Cause.** `is_waited_for` now includes files of ids, so their read errors are `Unavailable`, which these commands pass on.

**Fix.** A node must wait out such errors, and these two commands have nothing to wait for. So they read a file of ids as a data file is read at the last attempt: if the disk is shown to work, its bad sectors read as zeros, and fail the checksum. A disk that fails altogether is still an outage.

The test fails without the fix. The script that first showed the bug now holds.
