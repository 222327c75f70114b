# N: A renamed file without dates is stored again if its successor was loaded first

- **State:** fixed
- **Found by:** a tester of 831e09a. c796b1d stored it once
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
`app.log` grew and was renamed. `stratum ingest app.log; stratum ingest app.log.1` then made 10,015 rows of 5,015 lines.

## Cause
An inode counted as evidence only until another file was seen at the noted path.

## Fix
It counts unless that file had the same inode. The tester's script failed on 831e09a, and passes.

## Review
A second engineer ran random histories on bindfs, which has no times of birth, and found [a loss](N-a-reused-inode-is-taken-for-a-rename.md).

## How it ended
[A file is new unless it is shown to be known](../../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. The history is still tested.
