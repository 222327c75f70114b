# N: A node on an outdated catalog does not exit, if that closes slowly

- **State:** fixed
- **Found by:** the outside recorder, in seed 19181 on 601d97d0, on a very busy machine
- **Test:** `simulation::recoveries::an_outdated_catalog_is_reported_however_slowly_it_closes`

## How it showed
`catalog/` was put back from a copy that was 44 s old. A node that then started was to exit with 1, and was still running after 30 s. Its output was not kept. In four repeats on a calmer machine it exited within 5 s.

## Cause
By reading, the node could find the catalog outdated and then forget that, in two ways. After either it opened the catalog again, with no limit.

1. The finding was the result of the term's task, which first closes SlateDB. A node that leaves the lead waits only 1.2 s for that, and the result went with the wait.
2. The finding counted only if the lease was confirmed at that instant, since a successor's writes make a catalog look old too. On a busy machine a confirmation often lapses for a moment.

The test sets up the first, and has been run only with the fix. **Which of them the recorded node met is not known.** It may also have been slow and no more: that copy was made from a running store, and a damaged catalog takes four openings to be told from an outage.
No stale lease or other candidate can have been the cause, since every node was dead and a lease is taken after 2.5 s.

**It cannot have served.** A node answers only after `load` has accepted the catalog, with or without a leader.

## Fix
The finding is left with the leadership before anything is closed. And in place of the last confirmation's age, the node reads its lease again.

## Cost
One read of the lease, before a node gives up.
