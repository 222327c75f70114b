# UB4: A purged value stays after an edit that drops one alternative of the purge's search

- **State:** fixed
- **Test:** `saved::erasure::tests::a_value_that_an_edit_keeps_is_reported_until_a_sweep_has_emptied_it`
- **Caused by a fix:** a gap in that of [TS4](TS4-a-backup-lacks-the-marks-of-revisions.md)

Independent testing purged `service:shop (alice OR bob)`, which a saved search said too, and edited that to `service:shop alice`. That revision stayed when it was replaced.

**Cause.** A mark was handed on only to a revision with the words of all the alternatives.

Marks are [no longer handed on](UB5-a-mark-follows-a-key-for-ever.md) to an edited text, so this is now a case of what is left of [TS4](TS4-a-backup-lacks-the-marks-of-revisions.md), and the outside script's control fails too. Sending the purge again cures it.

## Outcome

The marks are deleted. [A purge now sweeps once](../../purge-sweeps.md), and lists the current document. After the edit, the same purge empties every earlier revision.
