# TS2: A recovery brings purged logs back from the upload of an ingester that had not heard of the purge

- **State:** fixed at level 3
- **Test:** `accidents::purges::so_does_one_when_that_upload_was_named_at_the_version_that_it_searched` and `a_purge_reaches_an_upload_that_was_named_while_its_tombstones_were_uploaded`

Independent testing took [TN6](TN6-a-cut-off-ingester-undoes-a-purge.md)'s set-up, and killed the ingester as its upload landed, and then the leader. `stratum recover` kept the upload, and ten purged logs were served again.

**Cause.** A recovery took a flush for later than a purge if its name had the version that the purge had searched. But at that version nobody knew of the purge.

**Fix.** An upload that is not known to be committed may be a lost try unless its name has a later version than the tombstones' name. A purge is listed only after those are named.
To apply purges to all such uploads, however late, was turned down. They may have been acknowledged, and [that lost logs](TL2-a-recovery-purges-a-file-that-was-put-back.md).

**Cost.** [TJ3](../TJ3-a-recovery-purges-later-equal-logs.md)'s remainder now also takes in uploads that are named while the purge searches.

**What is left.** An ingester may learn a later version while the tombstones are uploaded, or between judging a piece and naming its file. If it then dies uncommitted and a recovery follows, the piece is kept. Neither the upload nor the tombstones say at which version the purge was listed.
A fix needs that version in the commits' copies and checkpoints, and in each upload the version at which it was judged. It was not built. The only bound that is stored today, the version at which the purge was unlisted, would have recoveries drop more acknowledged logs.

The first test fails without the fix. The script that first showed the bug now holds.

## How it ended
No version needs to be stored. A log without a key that equals a purged one is now rejected among any neighbours, so an upload that knew of the purge has none, and it costs nothing to apply the purge to it. At level 3 a recovery does that to every upload in question. Foreign files still go by their version, since another history may not have had the purge ([TL2](TL2-a-recovery-purges-a-file-that-was-put-back.md)).

The simulation met the bug by itself once other changes had shifted its timing: seed 18 of `no_recovery_undoes_a_purge` kept a purged row in an upload that was named long after its purge. It failed without this fix and passed with it.

Seed 31 failed then too, with `event 459 would expire early`. The first guess was that a killed recovery had made an uncommitted upload look merged, and a fix for that was written and changed nothing. The check was wrong: the event had been dropped, stored again and purged, and it compared the stamp of the dropped row, which an old file still had.
