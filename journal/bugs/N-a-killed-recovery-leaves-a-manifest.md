# N: A recovery that follows a killed one says that two stores were mixed

- **State:** fixed
- **Test:** `simulation::recoveries::a_recovery_adopts_the_manifest_that_a_killed_one_had_sent`

## How it showed
Seed 20689 of `the_invariants_hold_across_recoveries_whatever_else_is_lost`, at 1ef0c25: "a refusal changed the store". Both copies of the cluster's manifest were lost. The first attempt was killed with its PUT of a new one under way. That arrived after the second attempt had looked, which then stopped with "two stores have been copied into one place". No record was at risk.

## Cause
The second attempt drew an id of its own for the store, and took the first attempt's manifest for another store's.

## Fix
A recovery that found no manifest looks again when it needs one, writes its own only if there is none, and goes on with whichever is then in the bucket. The change of requests gives seed 20689 another run, so the test stands in for it.

## Cost
Four more requests in such a recovery.

## Review
None yet. It has not been tried with real nodes.
