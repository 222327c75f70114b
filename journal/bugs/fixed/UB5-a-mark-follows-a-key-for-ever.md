# UB5: After a purge of `log_type:query`, saved searches never keep an earlier revision again

- **State:** fixed
- **Test:** `library::tests::a_purge_takes_no_revision_for_its_keys_and_none_that_is_written_later`
- **Caused by a fix:** that of [TS4](TS4-a-backup-lacks-the-marks-of-revisions.md)

Independent testing purged `log_type:query`, edited a saved search five times, and deleted it. None of those revisions was left.

**Cause.** The purge looked in the stored JSON, where `query` is a key. The mark was handed on for as long as the word was there.

**Fix.** The handing on is undone: a mark holds no offsets, and passes only to a revision that is saved again unchanged. A purge also looks [only in strings and numbers](UB8-an-escaped-value-stays.md). That alone would not do, since a dashboard always has small numbers and words such as its panels' types.

**Cost.** That part of [TS4](TS4-a-backup-lacks-the-marks-of-revisions.md) is open again, with [UB4](UB4-a-mark-is-lost-with-an-alternative.md) and [UB10](UB10-purges-overwrite-a-mark.md). A value that stays can be purged again, and a revision that is emptied cannot be brought back.

The test was not run without the fix. The outside script failed before and holds now.
