# TV1: "Find the cause" blames steady warnings that a rule keeps for less than a day

- **State:** fixed
- **Test:** `causes::warnings_that_a_rule_has_hidden_do_not_pass_for_none`
- **Caused by a fix:** that of TR6

## How it showed
Independent testing found it. Two services logged every 5 s for a day, one of them only warnings. Under the rule `service:noisy=2h`, `--since 10m` said that it "logs errors or warnings, against none usually". Without the rule, and on 46e06746, nobody is named.

## Cause
A time in which any service had a row counted as watched, so one whose rows had expired passed for one without warnings.
The tests of shares had the same fault: under `level:warn=2h`, a service's older lines and traces are kept, and seem to have had no warnings.

## Fix
Each line says from when the snapshot's rules keep its service and level. Every measure of errors, by the clock or as a share, starts at the latest such time among the selected lines that it counts.

**Turned down.** To end the whole baseline at the latest cutoff would leave none for `--since 1h` under `level:debug=1h`. To start a service's baseline at its first row needs no rules, but cannot tell a range that holds the cutoff from a flood.

## Cost
Under such a rule the baseline of those errors is shorter, and a flood that has lasted as long as the rule keeps it is not named.

## Limits
A purge of a service's earlier warnings still looks like a time without them. Signs in spans, and messages that stop, take no account of rules, which by reading matters only for a selection that is older than a cutoff.

## Checks
The test fails against the server of 9b607ce3. The outside script holds.
