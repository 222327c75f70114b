# TD1: The upgrade drops an operator's own rule for the audit trail

- **State:** fixed
- **Test:** `state::rules::tests::no_migration_shortens_a_retention_or_drops_a_rule_for_the_trail`
- **Caused by a fix:** AX4

## How it showed
Independent testing found it. A first rule `_audit/=365d`, beside a default of 365 days, vanished. Shortening the default then shortened the trail.

## Cause
It equalled, in every field, the hidden rule that now guards the trail.

## Fix
The hidden rule has a query that nobody would write.

## Cost
After going back, release 0.2 shows the hidden rule as an ordinary one, and does not lengthen it with the default. The guide to upgrading says so.

## Checks
The tester's script showed it before the fix, and holds after it. The test was written with the fix, and was not run without it.
