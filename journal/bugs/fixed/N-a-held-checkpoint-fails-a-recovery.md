# An object that cannot be deleted fails a recovery, and the store cannot be served

- **State:** fixed
- **Test:** `simulation::holds::recoveries_are_exact_beside_what_is_held`, `held_markers_and_lists_fail_no_recovery`, `an_immutable_list_of_unknown_objects_leaves_the_old_catalog_usable`, and `system::generation::tests::a_metadata_db_that_cannot_be_deleted_is_replaced`

Independent testing found it by reading, and it was then shown on the real program. With one old checkpoint held, or the objects under `catalog/`, `stratum recover` exited with 1. A node then answered nothing from the store, which had been sound.

The recovery had announced its version, so nodes refused the old catalog. It then failed to remove the older checkpoints, or the catalog that it had copied aside. Neither fails it now: the newest checkpoint counts ([TJ2](../TJ2-one-held-checkpoint-stops-all-erasure.md)), as does the highest generation of the catalog. What is left of the old catalog stays until the next recovery.

The first test was seen to fail without the fix. The second was not, but its case was, on the real program.

Three small objects failed it at that stage too. `cluster/unknown.json` and the list of live files are now emptied if they cannot be deleted. The marker of a file that is taken in may stay, since every later list has that file.

Leaders overwrite the first two all the time. If the bucket refuses that too, a recovery fails: for `cluster/unknown.json` before its announcement, so the old catalog stays usable.

`held_markers_and_lists_fail_no_recovery` was seen to fail without its fix.
