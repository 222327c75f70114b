# TO3: A state that is readable again repeats a finished alert, and ends one that holds

- **State:** open
- **Test:** `tests::faults::known_issue_a_state_that_is_readable_again_repeats_a_finished_alert`, for the first case
- **Caused by a fix:** eb217962, for [an unreadable state](N-an-unreadable-state-stops-its-rules.md)

## How it showed
Independent testing restarted a node while two alerts fired and GETs of `alerts/` got a 503 for 47 s. The receiver's last word was right in each case.

1. An alert that was resolved meanwhile fired and was resolved again, once the state could be read.
2. An alert whose rule got a new label meanwhile was resolved though it held. Its old labels fired and were resolved again, and then it fired anew.
3. `StratumRuleFailed` was resolved after a second or two and raised again, though the fault went on.

## Cause
By reading `merge.rs`: the provisional copy is always behind, even with a newer revision and later windows. `start_again` drops the receipts of the stale copy's alerts, and `take_unjudged_firings` gives up on other labels, so `end_others` ends the live alert. The third case has not been traced.

## What is left to try
No cure was tried, for lack of time. The merge could take the provisional copy's revision, ends and receipts, and only the groups and starts of the stored one. Undoing the fix would judge nothing during the fault, which is worse.
