# N: A compactor that wakes from a long pause reports replaced files as lost

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `tests::stepping::an_input_is_lost_only_if_the_catalog_still_lists_it`

## How it showed
A compactor was paused as it fetched its inputs. Another merged them, and they were deleted. On waking it logged an error, and raised the counter on which `StratumDamagedData` fires. Nothing was lost.

## Cause
Every missing object was reported, though no snapshot protects a job's inputs.

## Fix
A job asks the catalog whether a missing input is still listed. If not, it was overtaken, and ends without a word.

## Cost
None.
