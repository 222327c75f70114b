# N: What an older `stratum ingest` loads after the upgrade is stored again

- **State:** ended: [rolling upgrades begin at 9246220c](../../feature-level.md#what-was-deleted)
- **Found by:** a reviewer of the fix of FI1
- **Test:** none: the code for those loaders went in afa2340c

## How it showed
The command of c796b1d loaded a new file after this one had run once, as after a rollback. This one then stored that file's opening again.

## Cause
The older notes were imported at the first run only.

## Fix
Each run imports what has been noted since the last. `imported`, beside the notes, lists what it has.
