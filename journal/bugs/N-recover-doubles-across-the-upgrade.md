# N: `recover` doubles a request that was retried across the upgrade from e3ae1b8

- **State:** fixed
- **Test:** `rebuild::tests::a_legacy_try_that_was_never_committed_is_left_out_or_doubted`

## How it showed
In a check from outside. A node of e3ae1b8 uploaded a request and was stopped before its commit. After the upgrade the retry was stored, once. `stratum recover` then kept both files, and exited with 0.

## Cause
Uploads are compared by their ids, and [those were redefined](../record-ids.md).

## Fix
No leader that writes `commits/` has ever added a file of e3ae1b8. So a copy that names all live files tells for good whether such a file was committed, and one that was not is left out.
The copies of 62a37f9 name only some files. Beside those, such an upload is a doubt. If there is any doubt, `--keep-all` keeps it.

## Cost
None.

## Review
A second engineer reran the first case with real nodes of both releases: 100 rows before the recovery, and 100 after.
