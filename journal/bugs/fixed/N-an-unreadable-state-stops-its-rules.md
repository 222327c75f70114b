# N: One unreadable object under `alerts/` stops a sixteenth of the rules

- **State:** fixed
- **Test:** `tests::faults::rules_are_judged_while_the_bucket_does_not_give_their_state`
- **Caused by a fix:** 3aeed32a, the new state of alerts

## How it showed
A lead of independent testing. The shard's rules raised `StratumRuleFailed` and judged nothing. By the code, `/api/v1/alerts` failed for all of the tenant's rules too.

## Cause
A rule waited for its state without limit. So did one whose object of level 1 could not be migrated.

## Fix
Once the bucket has listed the object for 20 s without giving it, its rules are judged from a provisional state, or a peer's copy. A provisional state still raises the failure, since it does not know the silent groups.
The object is never overwritten. When it can be read again it wins the merge, and takes over what was raised meanwhile. The API shows only that shard's rules as failing.

## Checks
The test fails on e4404e80 and passes now.
