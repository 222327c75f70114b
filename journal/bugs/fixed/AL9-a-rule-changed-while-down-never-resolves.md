# AL9: A rule that is changed while its node is down never resolves

- **State:** fixed
- **Test:** `tests::edits::a_rule_that_is_deleted_while_no_node_runs_is_wound_up`

## How it showed
Independent testing of commit 040acfe7. The webhook never heard the end of a rule that was deleted or edited while no query node ran.

## Cause
Only states that had a rule were run.

## Fix
The scheduler lists the states too. One without rules ends its alerts, delivers them and is deleted.

## Cost
One more listing every 10 s on each query node, if there is any rule.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
