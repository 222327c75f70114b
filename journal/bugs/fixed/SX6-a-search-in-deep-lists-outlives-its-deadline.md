# SX6: A search in deeply nested lists outlives its deadline

- **State:** fixed
- **Test:** `members::tests::a_query_can_be_stopped_within_one_value`

## How it showed
Independent testing found it. Thirty logs with a list of 800 kB within 100 brackets kept two cores busy for 8 to 15 s after their 504.

## Cause
Each level reads the rest of its text again, and nothing in a batch checked whether the query had been stopped.

## Fix
`children`, through which every walk of a list or a map passes, has a checkpoint. The work still grows with the depth, but it ends with its query.

## Cost
Some nanoseconds for each list or map.

## Checks
The test failed before the fix and passes after it, and so does the outside script.
