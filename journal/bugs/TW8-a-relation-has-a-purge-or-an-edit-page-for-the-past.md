# TW8: With a relation, a purge of spans or an edit pages for past windows

- **State:** partly fixed
- **Test:** `tests::edits::late_rows_let_an_edit_reach_back_only_in_the_groups_whose_values_they_change`, and for what is left `tests::windows::known_issue_a_purge_of_spans_trips_the_lower_limit_of_a_relation` and `known_issue_a_purge_of_spans_trips_a_negated_relation` beside it
- **Caused by a fix:** that of TQ4

## How it showed
Independent testing ran rules with `in_trace:` on steady traffic. A lowered limit fired for a window that had been healthy 25 s before the edit. A purge of eight spans tripped a `below`, and an `above` of the negated relation.

## Cause
Any new span has the last 15 minutes of such a rule judged again, and any breach there was news. Only purges of the rule's own signal, within the window, counted as a loss.

## Fix
If a group trips in a window from before the edit, the same search is asked of the snapshot before the late rows. The group fires only if its value has changed. That holds for all rules, so a late log of one service no longer has an edit page for another's old burst. The snapshot is now part of the stored state, and moves on with each pass.

## What is left
A purge of spans still trips such a rule. Counting any within 15 minutes as a loss cured that for `below`, but hid true alerts, and was undone ([UA5](UA5-a-purge-of-spans-hides-a-relations-alerts.md)).

Under a negation, losing a span raises the count, and trips `above`. An older snapshot still has the purged spans, so comparing with it cannot tell that from late records, and a missed alert is worse.

## Cost
One more search for each window from before an edit in which something trips.

## Checks
The first test fails on 9b607ce3.
