# N: Copies of commits that cannot be deleted make every takeover slower

- **State:** fixed
- **Test:** `simulation::scenarios::copies_of_commits_that_could_not_be_deleted_do_not_slow_a_takeover`

## How it showed
By reading [L09](L09-lost-last-commit.md)'s fix. While the bucket refuses deletes, `commits/` gains an object for each version, or about a million a day under load.

## Cause
A new leader listed all of the folder, a thousand names a request, before it served. So did every sweep.

## Fix
A new leader lists only from its catalog's version on. A sweep lists the folder only once a delete has succeeded, and then removes all that is superseded.

## Cost
One more DELETE in a sweep that has such leftovers. The objects still take room until deletes work again, as every other kind does.

## Review
A second engineer read the fix and ran its test. It has not been tried with real nodes.
