# UA3: A late log lets an edit page for its group in other windows too

- **State:** fixed
- **Test:** `tests::edits::a_group_that_gains_rows_in_one_closed_window_pages_in_no_other`

Independent testing lowered a limit, and sent late logs for one group in an earlier window, and for another in a second. The first group paged for the second window too, where it had not changed.

**Cause.** A replay has one set of tripped groups for all its windows. It is what is left of [TW8](../TW8-a-relation-has-a-purge-or-an-edit-page-for-the-past.md). 9b607ce3 has it too. No cure was built, for lack of time: each run of windows could have a set of its own.

## Outcome
[An edit now closes the past](../../alerts-close-the-past.md), and a replay has no set of tripped groups any more. The late logs page in neither window.
