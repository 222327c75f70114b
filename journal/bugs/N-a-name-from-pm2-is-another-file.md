# N: `stratum ingest` stores a file again once pm2 has rotated it

- **State:** fixed
- **Test:** `ingest::identity::names::tests::only_what_rotation_adds_is_taken_off`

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
