# WD7: A node on a backup never names a mute

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `accidents::mutes::a_node_on_a_backup_names_its_mutes`

**What happened.** Its answers had no `muted`, and `stratum mute` and `stratum mask` failed there.

**The cause.** The rules came only from a leader.

**The fix.** They also come from the catalog of the snapshot, whichever is later.
