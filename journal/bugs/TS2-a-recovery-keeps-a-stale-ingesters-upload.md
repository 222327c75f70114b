# TS2: A recovery brings purged logs back from the upload of an ingester that had not heard of the purge

- **State:** partly fixed: not for a purge that is being listed
- **Test:** `accidents::purges::so_does_one_when_that_upload_was_named_at_the_version_that_it_searched`; open: `known_issue_an_upload_that_was_named_while_the_tombstones_were_uploaded_is_kept`

Independent testing took [TN6](TN6-a-cut-off-ingester-undoes-a-purge.md)'s set-up, and killed the ingester as its upload landed, and then the leader. `stratum recover` kept the upload, and ten purged logs were served again.

**Cause.** A recovery took a flush for later than a purge if its name had the version that the purge had searched. But at that version nobody knew of the purge.

**Fix.** An upload that is not known to be committed may be a lost try unless its name has a later version than the tombstones' name. A purge is listed only after those are named.
To apply purges to all such uploads, however late, was turned down. They may have been acknowledged, and [that lost logs](TL2-a-recovery-purges-a-file-that-was-put-back.md).

**Cost.** [TJ3](TJ3-a-recovery-purges-later-equal-logs.md)'s remainder now also takes in uploads that are named while the purge searches.

**What is left.** An ingester may learn a later version while the tombstones are uploaded, or between judging a piece and naming its file. If it then dies uncommitted and a recovery follows, the piece is kept. Neither the upload nor the tombstones say at which version the purge was listed.
A fix needs that version in the commits' copies and checkpoints, and in each upload the version at which it was judged. It was not built. The only bound that is stored today, the version at which the purge was unlisted, would have recoveries drop more acknowledged logs.

The first test fails without the fix. The script that first showed the bug now holds.
