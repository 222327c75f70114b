# HD1: Each poll of the status plans the whole day

- **State:** fixed
- **Test:** in `compact`, `cluster_backlog::tests`. They test the new code alone, so they were not seen to fail

## How it showed
A review of the design load found it by reading, and timed the plans in a simulation. Every open page asks for the status each 30 s. With 200 pages that is 1.1 calls a second on each of six nodes, and each call took 0.2 to 1.1 s of a thread that serves HTTP. An ingester's call ran on the leader.

## Cause
`compaction_backlog` is counted by planning each day whose entries have changed, which today's always have. That ran in the caller's task, under a lock that blocks.

## Fix
One count runs at a time, on a blocking thread, and all counts together get a fiftieth of a core, with a second saved up. A caller waits half a second at most, and otherwise gets the last count. That is never reported as 0, so 0 still means that merging has ended.

Compactors could have reported their last plan's count. But a cluster without one, or with ones of the last release, would then need this code as well, and a count of an older snapshot cannot say 0.

## Cost
Where a plan takes 100 ms, the figure is up to 5 s old. A small store's is always fresh.
