# PG10: `erased` leaves an expired record in a rollup

- **State:** fixed
- **Test:** `catalog::tests::purges::a_purge_waits_for_the_rollup_of_rows_that_expiry_took_first`

Independent testing purged expired spans while a merge dropped them. Their name, which was the secret, stayed in a live rollup.

**Cause.** Only a purge's own rewrite had derived objects made again. Merges, expiry and retention rules can all take its rows first.

**Fix.** When a purge becomes `removed`, the leader has every derived object made again that overlaps its times below the store's floor. A recovery does the same. A rule's rewrite already began that, and the purge now waits for it too.
To drop no expired row while a purge runs was turned down, since the merge may have begun before it.

**Cost.** Up to one day's objects are derived again, only for a purge that found expired rows.

The test was not run without the fix. The outside script failed before and holds now.
