# TD2: The upgrade alone expires records that the stored rules kept

- **State:** fixed
- **Test:** `state::rules::tests::no_migration_shortens_a_retention_or_drops_a_rule_for_the_trail`
- **Caused by a fix:** PG7

## How it showed
Independent testing found it. A store of 0.2 had `in_trace:(level:error)=14d` and then `level:info=3d`. A new leader deleted the first rule, and hid nine of ten logs that were five days old.

## Cause
The migration compared such a rule only with the default, and not with the later rules that it had shadowed.

## Fix
A rule that shadows a shorter one gets the default retention, and stays. The test asserts the invariant itself: no migration may shorten any retention. The leader logs a warning.

## Cost
The later rules stay shadowed, as they were, until someone rewrites the rule.

## Checks
The tester's script showed it before the fix, and holds after it. The test was written with the fix, and was not run without it.
