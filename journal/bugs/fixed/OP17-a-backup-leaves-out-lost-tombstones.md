# OP17: A backup leaves out lost tombstones as if they could be rebuilt

- **State:** fixed
- **Test:** `accidents::backups::lost_tombstones_fail_the_run`

Found by independent testing. `backup` took every kind but data for derived, and `verify` had its own, right, list. Both now ask the table in `store/src/layout.rs`. Lost tombstones fail the run, and the last finished backup stays.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
