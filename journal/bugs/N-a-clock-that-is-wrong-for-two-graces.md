# N: A bucket's clock that is ahead for two graces drops records

- **State:** open
- **Test:** none yet

## How it showed
In the [check from outside](../outside-checks.md) of 646a48f, seeds 58026 and 58126. A store with a retention of 30 days and a grace of 10 s took 50 logs. The bucket's clock was then 40 days ahead for 100 s, while the node ran on and its own clock was right.
40 s after the bucket's clock had been set right, the store still had no rows.

## Cause
A time that is wrong for the whole grace is believed, as [the guarantees](../../docs/guarantees.md#no-accident-destroys-data) say. The node's clock and the cluster's own time outvote the bucket's for a query's `now`, but not for expiry.
[accidents.md](../accidents.md#the-clock) says why the nodes' clocks were given no vote.

## Still open
All of it. Set the bucket's clock right within two graces, which is two days by default. The leader logs `the bucket's clock disagrees`.
