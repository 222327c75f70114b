# TL7: A backup has a killed node's change, but not its event

- **State:** fixed
- **Test:** `access::audit::a_backup_has_the_event_of_a_change_whose_node_was_killed`

Independent testing made a backup within the two minutes before an abandoned event is stored. The restored store had the change, and no author.

**Cause.** Backups left `cluster/changes/` out.

**Fix.** Its objects are overwritten and deleted as nodes work, like the states of alert rules, and are now treated as those are. The snapshot holds them, a restore unpacks them, and a node then stores them as abandoned ones.

**Limit.** A backup has the documents as of the end of its run, and the records as of its snapshot. So a document that is saved in between, by a node that lives to store its event, has that event only in the next backup.

The test fails without the fix. The script that first showed the bug now holds.
