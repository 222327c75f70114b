# RC12: A store upgraded from e3ae1b8 has no spare checkpoint

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `accidents::histories::a_new_leader_gives_the_checkpoint_its_second_copy`. It was not run on c796b1d, which saves no checkpoint while there is nothing to delete.

## How it showed
With `catalog/` and `checkpoints/` lost soon after the upgrade, `recover` refused, and retries were doubled.

## Cause
A checkpoint was saved only before a deletion.

## Fix
If a new leader finds only one copy of the newest, its first sweep archives the ids and saves one.
