# WG7: Restoring lost ids reports merged files as lost

- **State:** fixed
- **Test:** `tests::purges::a_file_that_goes_while_ids_are_restored_is_lost_only_if_it_is_still_listed` in `stratum-ingest`

Found by independent testing. While an ingester restored lost ids from rows, a compactor merged those files and the leader deleted them. The ingester logged a loss, and counted it for `StratumDamagedData`.

**Cause.** `give_back` listed the files once, and reported any that it could not read.

**Fix.** It lists them again after a failed read, and reports the file only if that is still live, as the search for stored rows does. Otherwise it goes on with the files that it has not done. That alone passed the project's test, and the script from outside still failed: the store counts a missing object by itself, on the belief that nobody reads from a list that is older than a query may be. So the files are also listed again after half of `--query-timeout-max`.

**Cost.** One call to the leader for each such period, and for each failed read.
