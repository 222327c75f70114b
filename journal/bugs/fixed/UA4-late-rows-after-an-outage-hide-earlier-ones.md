# UA4: After a long outage, further late logs hide those of the outage from an edited rule

- **State:** fixed
- **Test:** `tests::edits::late_rows_that_follow_a_long_outage_do_not_hide_those_of_the_outage`
- **Caused by a fix:** those of TQ8 and TW8

## How it showed
Independent testing edited six rules, stopped the query node, and sent late logs for a window from before the edit. Another service's late logs went on after the restart. Four rules never fired.

## Cause
The later rows were noted before the census had found the earlier ones. So the window was compared with a snapshot that had those already, and seemed unchanged.

## Fix
A window in which the census finds a gain forgets that snapshot.

## Cost
Any group that meets the edited condition in such a window fires, as in [UA2](UA2-a-late-log-lets-an-edit-reach-back.md).

## Checks
The test fails without the fix. The outside script passes with it.
