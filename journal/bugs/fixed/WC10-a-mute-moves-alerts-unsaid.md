# WC10: A mute makes rules page and resolve without a word of it

- **State:** fixed
- **Test:** `tests::evaluation::a_mute_is_named_in_the_starts_ends_and_states_that_it_concerns`; `alerts::a_rules_state_and_its_alert_name_a_mute`

## How it showed
Independent testing of commit 2d182926. Muting a service's info logs made a rule on the share of errors page with a ratio of 1, and resolved another rule whose cause went on.

## Cause
Rules never asked for the mutes that their searches met.

## Fix
An answer carries its mutes. The summary of a start or an end names those of its group's service, or all if it has none, and a rule's state has `muted`. The window is not treated as one that has lost rows, which would silence other services' groups for days.

## Cost
None. A mute still raises and ends alerts.

## Checks
The tests were written with the fix, and were not run without it. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
