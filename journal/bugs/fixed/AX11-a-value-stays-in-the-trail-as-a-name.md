# AX11: A purged value stays in the trail as a saved search's name

- **State:** fixed
- **Test:** `access::audit::a_value_in_the_name_of_a_saved_search_is_not_kept`

## How it showed
Independent testing found it. A search that was saved as "leak 4111111111111111" put the number into the trail.

## Cause
The name of a successful change was kept whole, since the bucket has it anyway. But a document can be deleted, and the trail cannot.

## Fix
Only words of up to 16 letters stay. Masking all of it would leave "who changed which dashboard" unanswered, so a secret that is a short plain word stays, and the manual says so.

## Cost
`5xx errors` is recorded as `? errors`.

## Checks
The test failed before the fix and passes after it, and so does the outside script.
