# UB4: A purged value stays after an edit that drops one alternative of the purge's search

- **State:** open
- **Test:** `known_issue_an_edit_that_keeps_one_alternative_is_not_marked`
- **Caused by a fix:** a gap in that of [TS4](TS4-a-backup-lacks-the-marks-of-revisions.md)

Independent testing purged `service:shop (alice OR bob)`, which a saved search said too, and edited that to `service:shop alice`. That revision stayed when it was replaced.

**Cause.** A mark was handed on only to a revision with the words of all the alternatives.

Marks are [no longer handed on](UB5-a-mark-follows-a-key-for-ever.md) to an edited text, so this is now a case of what is left of [TS4](TS4-a-backup-lacks-the-marks-of-revisions.md), and the outside script's control fails too. Sending the purge again cures it.
