# N: A search with a `limit` is told to add a LIMIT

- **State:** fixed
- **Test:** `tests::bounds::the_advice_for_groups_that_are_too_large_works` in `api`

## How it showed
Over 300,000 values of 600 bytes, with `--memory 512MiB`, `* | stats count() by u | sort -count, u | limit 1` got "the result is too large… add a LIMIT".

## Cause
A scan sorts texts by their bytes and `sort` by the numbers in them, so a scan is given the `limit` only after a sort by counts alone. Otherwise its answer is all the groups, and the refusal of that was worded for SQL.

## Fix
The refusal names the steps that a scan can take over, and where to put them. Other searches are told to narrow their range.

## Cost
None.
