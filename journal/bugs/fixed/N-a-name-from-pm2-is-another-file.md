# N: `stratum ingest` stores a file again once pm2 has rotated it

- **State:** fixed
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
A check from outside loaded `app.log`, gave it the names that 22 programs' rotation would, and loaded it again. As `app__2027-01-01_12-00-00.log` it made 20 rows of 10.

## Cause
One character was taken off before a date, which left `app_.log`.

## Fix
Two underscores are taken off too.

## Cost
A file that an earlier build loaded under such a name is stored again.

## Review
A second engineer only read the change. `app_.log` and `app__2027-01-01.log` were one file and are now two, which is the cost above.

## How it ended
[A file is new unless it is shown to be known](../../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. Text in whole seconds needs the load state for this now, and text without times must keep its inode or its last write.
