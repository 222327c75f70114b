# OP12: `doctor` passes a bucket whose reads are stale

- **State:** fixed
- **Test:** `backend::tests::the_doctor_fails_a_bucket_that_repeats_an_earlier_reply`

Found by independent testing. It read each object once, after its only write. The new check `reads` reads one name whole, by range and by HEAD: before it exists, and after it is created, replaced and deleted. The check of listings had the same gap, and now lists before it writes too.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
