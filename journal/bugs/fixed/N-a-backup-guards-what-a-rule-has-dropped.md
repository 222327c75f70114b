# A backup is refused for the last copy of records that a rule has dropped

- **State:** fixed
- **Test:** `backup::earlier::tests::a_file_that_a_rule_has_dropped_is_no_last_copy`
- **Caused by a fix:** d61f1dbc, which added the guard

Independent testing found it by reading, and it was then shown on the real program. A store keeps logs for 40 s by a rule, and all else for 30 days. It is backed up, loses its files, and is recovered. `stratum backup` rightly refuses to delete the backup's copy of them. It still refused once the rule had dropped their time for good.

The guard knew only the store's own retention. It now also asks `Snapshot::floors_of_classes`, by which the leader expires files. A file that may have rows of a class that is kept longer is still guarded. So is one whose class has no floor yet, since a longer rule would let its rows back in.

The test was written with the fix, and not seen to fail. The case above failed on the real program before the fix, and passes with it.
