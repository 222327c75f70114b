# TD3: A backup no longer mends a damaged copy of the manifest

- **State:** open
- **Test:** none
- **Caused by a fix:** OP11

## How it showed
Independent testing found it. With `catalog/store/<id>.json` cut short in the backup, each run exits with 1 after its snapshot, and so deletes no outdated file. Its message says to delete the copy. `verify` finds no damage. Release 0.2 overwrote it.

## Cause
So that a late write is harmless, `copy_to` now only creates, and `raise_in` fails on a copy that it cannot parse.

## What is left to try
Have `raise_in` replace a copy that is no JSON, and `verify` name it.
