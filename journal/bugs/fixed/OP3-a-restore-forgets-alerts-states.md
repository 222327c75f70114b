# OP3: A restore forgets which services have gone silent

- **State:** fixed
- **Test:** `simulation::commands::no_write_of_a_backup_harms_the_store_that_is_restored_meanwhile`

Found by independent testing. A `below` rule that fired for a dead service was `ok` after a restore, since no list of folders had `alerts/`. It is now in the table of [the design](../../backups-and-late-writes.md), and a restore writes the states before the catalog's head. A run does not unpack them: they are overwritten in place, so a late write could not be made harmless.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
