# N: `recover` exits with 0 though a flushed file is lost, if `commits/` is lost too

- **State:** open
- **Test:** `accidents::salvage::known_issue_a_flush_that_is_lost_with_the_copies_of_commits_goes_unnoticed`

## How it showed
In the review of [L03](L03-recover-drops-merged-files.md#review). A store of two flushed files loses `catalog/`, `commits/` and one of the files. `stratum recover` exits with 0.

## Cause
Until a flushed file is in a checkpoint or a merge, only the catalog and the copy of the last commit name it.

## Fix
Not attempted yet. The records cannot be brought back, so the fix is to tell of the doubt. The plan is to count a `commits/` that is missing or older than the files as one, which then needs `--keep-all` and exits with 3.
A store whose last writer made no copies of commits must be told apart, or each of its recoveries would need that too.

## Cost
None.

## Still open
If `commits/` is lost or old as well as `catalog/`, `stratum recover` cannot tell that a data file is missing which was not yet in a checkpoint or a merge. It prints that it could not check, but exits with 0, and that file's records are gone.
After that message, compare the newest records with their source.
