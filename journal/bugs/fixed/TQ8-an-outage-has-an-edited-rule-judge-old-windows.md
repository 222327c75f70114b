# TQ8: After a long outage, an edited rule pages for windows from before the edit

- **State:** fixed
- **Test:** `tests::edits::an_edit_closes_the_past_whatever_outage_and_late_rows_follow`, `an_edit_within_a_long_outage_pages_for_no_old_burst` beside it, and `tests::edit_simulation`
- **Caused by a fix:** that of CV1

## How it showed
Independent testing let a burst pass a rule, lowered its limit, and stopped the query node for longer than snapshots can be read. On its return the rule fired for that burst.

## Cause
The catalog then no longer says which windows have gained rows, so all were judged again by the rule as it is now, back to an hour before its last edit. [TS5](TS5-a-readable-state-has-old-windows-judged-anew.md) and [TW8](../TW8-a-relation-has-a-purge-or-an-edit-page-for-the-past.md) are the same mistake: a window that has had its verdict got another, with no sign that it had gained rows.

## Fix
An edit has the tenant's earlier rows counted, in about 250 steps of time (`census.rs`). After such an outage they are counted again, and only the windows over a step that has changed are judged. That serves any edit, of the search too. It also finds late records from over an hour before the edit, which were missed.

Keeping the earlier limits was turned down. It would miss late records that trip only the new ones, and an earlier search may quote a purged value.

## What is left
The last hour before the edit is judged again as it was, if nothing was counted: the rule was edited within the outage or a second before it, or has a relation. So are the steps that have lost rows to a purge or an expiry. Ten records that came on time and ten that came during the outage then leave the same store and the same state. Only counting for every rule all the time would tell them apart.

An edit just after a kill also reaches the up to 20 windows that the lost owner had judged and not written. To the next owner they were missed.

## Cost
One count from the rollups for each edit, and 2 KB of state for as long as those windows can be judged again.

## Checks
The test fails on 9b607ce3.

## Outcome
[An edit now closes the past](../../alerts-close-the-past.md), and the census is gone. [Each result is now written](../../alerts-after-a-kill.md), so an edit after a kill no longer reaches the last 20 windows. Its test is `an_edit_between_a_kill_and_the_takeover_pages_for_no_old_burst`.
