# TZ10: While `--syslog-key` is bad, syslog that was left is not stored, and no purge is erased

- **State:** fixed
- **Test:** `shippers::syslog::a_node_whose_key_is_bad_stores_what_was_left_under_a_good_one`
- **Caused by a fix:** [TT8](TT8-a-revoked-syslog-key-loses-what-was-read.md)

Found by independent testing. A lone node left a write in the bucket, and started again after its key was deleted. The write stayed there, and an unrelated purge stayed `removed`.

**Cause.** The node looked for such writes only once its port was open, and that now waited for a good key.

**Fix.** It also looks while it waits, in the bucket and in `--cache-dir`.

The test was written with the fix. The script that first showed the bug failed before it, and passes now.
