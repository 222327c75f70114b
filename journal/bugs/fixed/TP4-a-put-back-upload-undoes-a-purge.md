# TP4: Purged logs return from an uncommitted upload that is put back after a recovery

- **State:** fixed
- **Test:** `accidents::purges::so_does_one_when_that_upload_is_put_back_after_a_recovery`
- **Caused by a fix:** that of TL2

Independent testing killed an ingester as its upload landed, and purged the retry's logs. The data files were then lost, given up, put back and recovered again. The upload's copies of the purged logs were back.

**Cause.** After the first recovery the upload is a foreign file. Since TL2's fix, no foreign file could be a lost try.

**Fix.** One rule holds for own and foreign files: an upload may be a lost try if it is not known to be committed, and was named before the purge's search. TL2's file was named after it, and [had another key](../TJ3-a-recovery-purges-later-equal-logs.md).

The test fails without the fix. The script that first showed the bug now holds.
