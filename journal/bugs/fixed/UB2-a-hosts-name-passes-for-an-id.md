# UB2: A host's name that only narrows a purge is erased from alerts and revisions

- **State:** fixed
- **Test:** `search::purged_values::tests::the_shape_of_a_value_does_not_matter`
- **Caused by a fix:** that of [TS6](TS6-a-purge-reads-other-services-files.md)

Independent testing purged one log with `user:alice node:web-101`. An unrelated alert for that node left the history, and a revision of `node:web-101 level:error` was emptied. So it went with `10.0.0.5` and `production2`. That is [TO2](TO2-a-narrower-purge-erases-more-history.md) again.

**Cause.** An id is enough alone, and whatever the index takes for an id was one.

**Fix.** Words and numbers of up to four digits that are joined by dashes or dots are a name, and no id. Nor is a private address. To undo the rule for ids was turned down, since `service:payments card:4111111111111111` would then erase next to nothing.

**Cost.** `ORD-1234` beside another term stays in a text that lacks that term.

**What is left.** A pod's name with a hash, an instance's id, a public address or an account's number that only narrows a purge is still erased. Its shape is that of a secret.

The fix of TS6 had also dropped most cases of TO2's two tests. All eleven are back. `nor_is_it_beside_a_term_without_a_value_or_where_nothing_matches` asserts that no other word goes, and `known_issue_a_narrowed_purge_does_not_tell_which_word_it_is_after` that the sought one does, which fails for eight.

The test was not run without the fix. The outside script failed before and holds now.

## Outcome

`is_id` is deleted. [A purge now sweeps once](../../purge-sweeps.md), and erases only what quotes all its values.
