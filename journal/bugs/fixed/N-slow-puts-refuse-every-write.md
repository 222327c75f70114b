# N: PUTs of 1.8 s get every write refused

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `simulation::odd_buckets::writes_are_taken_while_each_put_outlasts_a_renewals_timeout`. It was seen to fail with the fix switched off.

## How it showed
While each PUT took 1.8 s and none failed, every write got a 503 at once.

## Cause
Two renewals of the lease that timed out made the leader count as unable to write, though it saw them land.

## Fix
Writes are taken while the leader's ledger is sound and its renewals land.

## Cost
The heartbeat gains a field.

## Limits
No other node can take the lease while PUTs take over 1.5 s.
