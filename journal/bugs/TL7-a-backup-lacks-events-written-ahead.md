# TL7: A backup has a killed node's change, but not its event

- **State:** open
- **Test:** `layout::tests::known_issue_a_backup_lacks_the_events_that_were_written_ahead`

Independent testing made a backup within the two minutes before an abandoned event is stored. The restored store had the change, and no author.

Backups leave `cluster/changes/` out. Its objects are OTLP, and none of the kinds of side object fits them, so they need one of their own. That was not built.
