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
A second engineer read the fix, and found no fault. A manifest that arrives late is treated as one that had been there at the first look, and two copies of different stores are still refused before the old catalog is touched.
No node can create a store meanwhile, since a recovery without a manifest needs an object in the bucket, and a node then refuses to. Only a manifest that somebody copies in could be another store's, as before the fix.

With a real node on a folder, a recovery after the loss of `cluster/` and `catalog/` kept both records. The late PUT itself was not tried outside the simulation.
