# RJ3: Saves are confirmed and lost while the bucket ignores conditions

- **State:** fixed
- **Test:** `library::tests::nothing_is_saved_while_the_bucket_ignores_conditions`

## How it showed
Independent testing of commit 040acfe7. Two saves with one `If-Match` both got a 200, on a node that was already refusing records for the same cause.

## Cause
A revision is claimed by a conditional PUT, and nothing checked that the bucket still honoured those.

## Fix
Before a save, the library tries to create an object that exists. If that succeeds, the save gets a 503. A bucket that begins to ignore conditions within a second of a probe can still lose one race.

Asking the catalog was turned down: only nodes that may lead probe, and saving needs no leader.

## Cost
One more PUT for a save, at most once a second.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
