# UB10: Purges that are sent together overwrite each other's offsets in a mark

- **State:** fixed
- **Test:** `saved::erasure::tests::a_value_that_an_edit_keeps_is_reported_until_a_sweep_has_emptied_it`
- **Caused by a fix:** a gap in that of [TS4](TS4-a-backup-lacks-the-marks-of-revisions.md)

Independent testing purged three ids at once, which a saved search had, and edited that to one of them. That revision stayed when it was replaced.

**Cause.** Each purge read the mark, added its offsets, and wrote it with no condition.

A mark [holds no offsets any more](UB5-a-mark-follows-a-key-for-ever.md), so that race is gone. But the revision still stays, as a case of what is left of [TS4](TS4-a-backup-lacks-the-marks-of-revisions.md), and the outside script's control fails too. Sending the purge again cures it.

## Outcome

The marks are deleted. [A purge now sweeps once](../../purge-sweeps.md), and lists the current document. After the edit, the same purge empties every earlier revision.
