# TO3: A state that is readable again repeats a finished alert, and ends one that holds

- **State:** fixed
- **Test:** `tests::faults::a_state_that_is_readable_again_repeats_nothing_and_ends_nothing_that_holds`
- **Caused by a fix:** eb217962, for [an unreadable state](N-an-unreadable-state-stops-its-rules.md)

## How it showed
Independent testing restarted a node while two alerts fired and GETs of `alerts/` got a 503 for 47 s. The receiver's last word was right in each case.

1. An alert that was resolved meanwhile fired and was resolved again, once the state could be read.
2. An alert whose rule got a new label meanwhile was resolved though it held. Its old labels fired and were resolved again, and then it fired anew.
3. `StratumRuleFailed` was resolved after a second or two and raised again, though the fault went on.

## Cause
The merge treated the provisional copy as a rival that had been wrong, and put right all that it had told the receivers. In the third case, the first window that was judged ended the failure of an outage, and raised that of a provisional state.

## Fix
Judging still goes on from the stored state's last window, since only that knows the silent groups and the windows that nobody has judged. But its alerts first get the ends, labels and receipts of the provisional copy (`provisional.rs`). A provisional state never ends its failure.

Letting the provisional copy win was turned down: the windows between the two would be judged as late ones, and those find no silence.

## Cost
An alert of the stored state whose group has fired and ended again meanwhile is taken to last through the windows that neither copy has judged. Its end can thus be dated too late.

## Checks
The first case was an expected failure before. The outside script holds now, and its failure alert is raised once.
