# An object that cannot be deleted fails a recovery, and the store cannot be served

- **State:** fixed for checkpoints and the old catalog, open for three small objects
- **Test:** `simulation::holds::recoveries_are_exact_beside_what_is_held`, `system::generation::tests::a_metadata_db_that_cannot_be_deleted_is_replaced`, and `known_issue_a_held_list_of_unknown_objects_fails_a_recovery`

Independent testing found it by reading, and it was then shown on the real program. With one old checkpoint held, or the objects under `catalog/`, `stratum recover` exited with 1. A node then answered nothing from the store, which had been sound.

The recovery had announced its version, so nodes refused the old catalog. It then failed to remove the older checkpoints, or the catalog that it had copied aside. Neither fails it now: the newest checkpoint counts ([TJ2](TJ2-one-held-checkpoint-stops-all-erasure.md)), as does the highest generation of the catalog. What is left of the old catalog stays until the next recovery.

The first test was seen to fail without the fix. The second was not, but its case was, on the real program.

A recovery still fails at that stage if it cannot delete `cluster/unknown.json`, or by reading the list of live files under `unlisted/` or the marker of a file that it takes in. The new catalog must not meet those, so the hold must be lifted and the recovery run again. Deleting them before the announcement would leave the old catalog usable. That was not tried.
