# N: `recover` gives up at one reset connection

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `system::generation::tests::a_delete_is_repeated`. The old code made one attempt.

## How it showed
With 2% of connections reset it failed run after run, while the store was down.

## Cause
S3's client deletes by a POST, which it does not repeat.

## Fix
The deletion of a control object is tried up to six times.
