# PG12: A rule that dropped nothing refuses old records for good

- **State:** fixed at feature level 3
- **Test:** `removal::rules::a_rule_for_a_level_without_logs_turns_none_away_once_it_is_gone` and the three after it, `a_rule_that_has_dropped_nothing_turns_nothing_away_once_it_is_gone`, and `leader::census::tests`

Independent testing removed a rule for a service that had no records. That service's old logs were then rejected as "older than the retention".

**Cause.** A floor was set if any tenant, signal or service had rows below it.

**Fix.** A first floor needs a data file that may have rows of its class, by its tenant, signal, class and range of services. A rejection below an old floor now gives the true reason.

**What was left.** An entry has only the first and last of its services, and no levels. So a floor is still set if a file has services on both sides of the rule's, or if another rule of the same retention had rows. Such records are rejected with a reason, and none is lost in silence.
To be exact, the leader would have to read footers, or wait for compactors to. Setting the floor only once rows are really removed was turned down: whether an undo brings records back would then depend on the compactors' progress.

The test fails on 0.2.0. The outside script failed before and holds now.

## A second look
It stayed open. Footers alone would not end it: rules of one retention share a floor, so a floor for `level:debug` also covers `level:trace`. Each rule would need to be marked as having dropped nothing, which release 0.3 would not heed. Before each rise of the floor the leader would then have to read the footers of the files that it passes, outside the pure tick. A mask of levels in each entry would spare those reads for rules on levels, but not for rules on services. Neither was built.

## Outcome
Both were needed, and the first was built: [each rule has a floor only once it has a row below it](../../idle-rules.md).
