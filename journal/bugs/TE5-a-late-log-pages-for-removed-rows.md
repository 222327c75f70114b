# TE5: A late log pages for windows whose rows were since purged or expired

- **State:** partly fixed
- **Test:** `tests::windows::windows_that_have_lost_rows_fire_only_for_what_their_late_rows_show`, and `known_issue_a_late_row_has_a_ratio_judged_by_what_a_purge_left` beside it
- **Caused by a fix:** CV1

## How it showed
Independent testing found it. A `below` rule was healthy in every window, and most of its rows were then purged. One late log of another service had those windows judged again, and the rule fired for them. After an expiry it raised `StratumRuleFailed` instead.

## Cause
Any breach in a window that is judged again was news, whatever had changed it. Purges were unknown to the rules, and a window that had been judged whole counted as one that never was.

## Fix
A reading says whether its window has lost rows, to an expiry or a purge, and whether that was before or after its first verdict (`Loss`). After it, nothing fails and no group is silent. A count or a rate can then trip only `above`, which lost rows cannot cause and late ones can.

## What is left
A ratio, an average or a percentile can move either way, by the purge or by the late rows. It is judged by the rows that are left, and its summary says so. Two cures were thought through and not built:

- Not judging such windows would let the purge of one user's logs over a day hide every late storm of that day.
- Judging them silently after each purge, as a baseline, races with late rows while the purge runs. It does nothing for a retention rule, which removes rows all the time.

An exact cure needs each group's partial result for each of 1,000 windows.

## Checks
The first test fails on e4404e80 and passes now.
