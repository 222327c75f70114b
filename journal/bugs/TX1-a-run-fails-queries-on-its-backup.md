# TX1: A run of a backup has a node that looks into it report sound files as lost

- **State:** partly fixed: the [known issues](../../docs/known-issues.md) have what is left
- **Test:** `accidents::backups::a_query_that_a_run_overtakes_may_be_retried_and_reports_no_loss`
- **Caused by a fix:** that of [CV25](CV25-looking-into-a-backup-ends-it.md)

Independent testing ran a long query on a backup while the next run finished. It got a 503 that was not retryable, for a missing file, and the node raised `StratumDamagedData`.

**Cause.** A run deletes at once what its snapshot does not list, and knows of no query. The node took each missing file for a loss.

**Fix.** On a backup, a query that meets a missing file asks whether the snapshot is still its own. If not, it fails retryably and says why. Its reads report no loss.
To keep the files for a while was turned down: the next run may be a day away, and purged rows must leave the backup with this one.

**Cost.** A file that a backup really lacks fails its queries as before, but raises no alert. `stratum verify` finds it.

The test was not run without the fix. The script that first showed the bug now gets the retryable reply, and no loss is counted. It still fails one check: it wants a whole answer under `allow_partial`, and gets one that is marked as partial, which is what that asks for.
