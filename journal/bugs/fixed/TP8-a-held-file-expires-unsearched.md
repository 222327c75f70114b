# TP8: A purge says `erased` while a held file has matching records that had expired

- **State:** fixed
- **Test:** `simulation::holds::a_held_file_that_expired_before_a_purge_could_search_it_holds_that_up`
- **Caused by a fix:** that of OS4

Independent testing held a file, let its log expire, and purged that log's secret over all time. The purge became `erased`, and the file still had the secret.

**Cause.** A held object was excused if it had none of the times of the rows that the purge found. But the search never saw a file that had left the catalog by expiry.

**Fix.** An object that may have rows which the retention or a rule has dropped is never excused.

**Cost.** Such an object holds up all purges of its tenant and signal until the hold is lifted, even those whose range lies after it. The range is not stored.

The test fails without the fix. The script that first showed the bug now holds.
