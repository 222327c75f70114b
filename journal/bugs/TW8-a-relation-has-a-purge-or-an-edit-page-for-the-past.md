# TW8: With a relation, a purge of spans or an edit pages for past windows

- **State:** fixed for edits. For purges it is undecidable: the alert fires, and says that records were lost
- **Test:** `tests::edits::late_rows_and_spans_reopen_no_window_that_an_edit_has_closed`, `tests::windows::a_relation_that_a_purge_of_spans_takes_below_its_limit_says_so` and `a_negated_relation_that_a_purge_of_spans_trips_says_so`
- **Caused by a fix:** that of TQ4

## How it showed
Independent testing ran rules with `in_trace:` on steady traffic. A lowered limit fired for a window that had been healthy 25 s before the edit. A purge of eight spans tripped a `below`, and an `above` of the negated relation.

## Cause
Any new span has the last 15 minutes of such a rule judged again, and any breach there was news. Only purges of the rule's own signal, within the window, counted as a loss.

## Fix
If a group trips in a window from before the edit, the same search is asked of the snapshot before the late rows. The group fires only if its value has changed. That holds for all rules, so a late log of one service no longer has an edit page for another's old burst. The snapshot is now part of the stored state, and moves on with each pass.

## What is left
A purge of spans still trips such a rule. Counting any within 15 minutes as a loss cured that for `below`, but hid true alerts, and was undone ([UA5](fixed/UA5-a-purge-of-spans-hides-a-relations-alerts.md)).

Under a negation, losing a span raises the count, and trips `above`. An older snapshot still has the purged spans, so comparing with it cannot tell that from late records, and a missed alert is worse.

## Cost
One more search for each window from before an edit in which something trips.

## Checks
The first test fails on 9b607ce3.

## Outcome
[An edit now closes the past](../alerts-close-the-past.md). A purge or an expiry of spans within a relation's reach adds the caveat to its alerts, and hides none.
