# WR3: One missed read of the lease stops all writes

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `simulation::odd_buckets::a_lone_leader_goes_on_after_a_read_has_missed_its_lease`. It was seen to fail with the fix switched off.

## How it showed
A gateway answered 404 for half a second, or the lease was deleted and put back. The only `catalog` node then refused every write until it was restarted.

## Cause
A read that found no lease made the leader forget its tag. Later reads took note of a tag only with a higher serial, so each renewal was sent as if the lease were absent, and refused.

## Fix
A read that finds the leader's own last write takes note of its tag. A gateway's 404 [is no longer taken for absence](WR4-a-gateways-404.md).

## Cost
None.

## Review
A second engineer aimed spells of 404s and late replies at `cluster/`, with two nodes under load. Writes went on after each.
