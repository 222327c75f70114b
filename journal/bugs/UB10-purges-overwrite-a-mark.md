# UB10: Purges that are sent together overwrite each other's offsets in a mark

- **State:** open
- **Test:** `known_issue_an_edit_that_keeps_the_value_of_one_of_two_purges_is_not_marked`
- **Caused by a fix:** a gap in that of [TS4](TS4-a-backup-lacks-the-marks-of-revisions.md)

Independent testing purged three ids at once, which a saved search had, and edited that to one of them. That revision stayed when it was replaced.

**Cause.** Each purge read the mark, added its offsets, and wrote it with no condition.

A mark [holds no offsets any more](UB5-a-mark-follows-a-key-for-ever.md), so that race is gone. But the revision still stays, as a case of what is left of [TS4](TS4-a-backup-lacks-the-marks-of-revisions.md), and the outside script's control fails too. Sending the purge again cures it.
