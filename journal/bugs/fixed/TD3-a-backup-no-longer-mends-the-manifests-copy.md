# TD3: A backup no longer mends a damaged copy of the manifest

- **State:** fixed
- **Test:** `accidents::backups::a_damaged_copy_of_the_manifest_is_named_and_mended`
- **Caused by a fix:** OP11

## How it showed
Independent testing found it. With `catalog/store/<id>.json` cut short in the backup, each run exits with 1 after its snapshot, and so deletes no outdated file. Its message says to delete the copy. `verify` finds no damage. Release 0.2 overwrote it.

## Cause
So that a late write is harmless, `copy_to` now only creates, and `raise_in` fails on a copy that it cannot parse.

## Fix
`raise_in` replaces a copy that cannot be parsed, unless it states a format that this release does not read. The write is conditional, so a late one still lowers nothing. `stratum upgrade` and a restore go through the same function, and would have failed on such a copy too.

`verify` names it, in a backup or a store, for one more listing and one more read. The test was seen to fail without the fix.
