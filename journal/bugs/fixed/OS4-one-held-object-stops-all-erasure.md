# OS4: One object that cannot be deleted stops all erasure

- **State:** fixed
- **Test:** `simulation::removals::an_object_that_cannot_be_deleted_holds_up_only_a_purge_of_its_own_rows`

Found by independent testing. A sweep ended at its first failed deletion, and a held object is due in every sweep.

A failed deletion now stops neither the other deletions nor the sweep. The objects of the failed requests hold up their tenant's purges, and are named in the log, unless their entries show that they have none of the purged times. Those entries leave the catalog, so the collector keeps them in `cluster/undeleted`. That is read and written only in a sweep in which a deletion has failed.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
