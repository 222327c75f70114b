# AL4: A node that was cut off resolves alerts by its old rules

- **State:** fixed
- **Test:** `tests::faults::a_node_that_was_cut_off_ends_no_alert_by_its_old_rules`

## How it showed
Independent testing of commit 040acfe7. A node came back after 30 s and resolved the alerts of rules that had been added or lowered meanwhile.

## Cause
It loaded the newer state, and judged it by the rules as it had last read them.

## Fix
A state names its rule's revision, and is judged by no other. A listing of the rules overrules a state only if it began after that was read. See [the redesign](../../alerts-by-name.md).

## Cost
An edit or a deletion that meets a takeover waits a second for another listing.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
