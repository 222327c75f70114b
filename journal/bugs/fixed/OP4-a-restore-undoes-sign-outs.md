# OP4: A restore lets in a session that was signed out

- **State:** fixed
- **Test:** `simulation::commands::no_write_of_a_backup_harms_the_store_that_is_restored_meanwhile`

Found by independent testing. A backup had the secret that signs sessions, but not `cluster/sign-outs/`. That is now in the table of [the design](../../backups-and-late-writes.md). A backup keeps a sign-out until its session expires, even if the store has lost it.

A sign-out that is later than the backup is lost with all else that is later, as the manual says. Ending every session at a restore was turned down: it needs a new secret, which nodes that have already started would not know.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
