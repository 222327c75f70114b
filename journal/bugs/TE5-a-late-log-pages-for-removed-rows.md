# TE5: A late log pages for windows whose rows were since purged or expired

- **State:** undecidable: the alert fires, and says that records were lost
- **Test:** `tests::windows::a_ratio_that_a_purge_has_tripped_says_so`, `windows_that_have_lost_rows_fire_only_for_what_their_late_rows_show` beside it, and `alerts::a_share_or_a_difference_that_has_lost_records_fires_and_says_so` end to end
- **Caused by a fix:** CV1

## How it showed
Independent testing found it. A `below` rule was healthy in every window, and most of its rows were then purged. One late log of another service had those windows judged again, and the rule fired for them. After an expiry it raised `StratumRuleFailed` instead.

The first fix covered counts. It took any measure that is 0 without rows for one, and so `count_if(a) - count_if(b)` too, which a purge can raise and a late row can lower.

## Cause
Any breach in a window that is judged again was news, whatever had changed it. Purges were unknown to the rules, and a window that had been judged whole counted as one that never was.

## Fix
A reading says whether its window has lost rows, to an expiry or a purge, and whether that was before or after its first verdict (`Loss`). After it, nothing fails and no group is silent. The search says how further rows can move its measure (`Trend`).

- A count or a rate can then trip only `above`, which lost rows cannot cause and late ones can.
- If any other measure trips, a second search reads just the late rows. A group that has none does not fire.
- A share, an average or a percentile of two sets of rows lies between those of each. So it fires only if the late rows trip it by themselves too. A sum or a difference fires only if they move it towards a limit.

## What is left
- If the late rows do push a group towards the limit, it is judged by the rows that are left, and its summary says so. Whether the whole window would have tripped depends on the purged rows. Ten of them and ten thousand leave the same rows, and a percentile would need their very values. `known_issue_a_late_row_has_its_own_groups_ratio_judged_by_what_a_purge_left` shows it. Keeping each group's sums for each of 1,000 windows would cure shares and averages, and was not built.
- The late rows cannot be told apart after ten minutes without an owner, or with `in_trace:` or `under:`. Every group is then judged by what is left, since a missed alert is worse than a false one.

Judging windows silently after each purge, as a baseline, was turned down. It races with late rows, and does nothing for a retention rule.

## Cost
One more search for each such window and rule.

## Checks
The first test fails on e4404e80, and the second was an expected failure. On real nodes, with a share and a difference for four services, 46e06746 raised eight alerts where two were right.

## Outcome
The second search went with [the redesign](../alerts-close-the-past.md). A count still trips only `above`. Any other measure is evaluated on the rows that are left, in every group, and its alert says so.
