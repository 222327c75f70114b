# XF4: In an upgraded store, a purge rejects other logs of its time

- **State:** fixed for times in whole seconds and milliseconds, and open for finer ones
- **Test:** `an_older_tombstone_stops_no_other_log_of_its_second_or_millisecond`, end to end

Found by independent testing. The fix of [WD1](fixed/WD1-a-purged-log-returns-if-it-is-parsed-otherwise.md) caused it. After one OTLP log was purged at level 4, all ten different logs of that second were rejected on `_bulk`, Loki's route and `/api/v1/lines`. So were documents of another service, in an index with the purged service's name. Release 0.4 stored them all.

**Cause.** A tombstone without a mark, which equalled no row of the request, stopped every parsed log at its service and time. Rows of OTLP never have a mark, and many logs share a second.

**Fix.** Such a tombstone stops other logs only at a time that is finer than a millisecond.

**Cost.** WD1 is back for coarser times: a re-batched retry returns a purged log of an earlier release, if that log is now parsed otherwise. That needs a retry which spans both a purge and an upgrade, and a second purge mends it. The rejections needed only a late sender, which then dropped its logs.

**What is open.** A different log at the very microsecond of such a tombstone is still rejected, and counted. A tombstone would have to say that no earlier release parsed its row. The existing test `another_log_at_a_purged_ones_time_is_rejected_only_if_that_was_stored_below_level_4` asserted the rejection at a whole second, and now does so at a precise time.
