# N: `recover` exits with 0 though a flushed file is lost, if `commits/` is lost too

- **State:** fixed
- **Test:** `accidents::salvage::commits::a_flush_that_is_lost_with_the_copies_of_commits_is_not_passed_over`, `simulation::seeds::the_invariants_hold_across_recoveries_whatever_else_is_lost`

## How it showed
In the review of [L03](L03-recover-drops-merged-files.md#review). A store of two flushed files loses `catalog/`, `commits/` and one of the files. `stratum recover` exited with 0.

## Cause
Until a flushed file is in a checkpoint or a merge, only the catalog and the copy of the last commit name it. And that copy named only the newest 512 flushed files, and no merged ones.

## Fix
The records cannot be brought back, so the fix is to tell of the doubt (`catalog/src/catalog/last_commit.rs`). If `commits/` is gone, damaged, or older than any other trace of a version, the command changes nothing and exits with 1.
`--keep-all` then keeps all that there is, and exits with 3. So does a second recovery before any node has run.

A copy now names every live data file that the newest checkpoint lacks, and that checkpoint. At 512 names it is kept until the next checkpoint, and later copies refer to it. So a loss is found by name, however many uploads that were never committed make up the number of rows.

## Cost
A store that was last written by commit e3ae1b8 has no `commits/`, so its recovery needs `--keep-all` and exits with 3, even if nothing else is lost. Nothing in such a store could show that.

A copy has four more fields, which commit 62a37f9 skips. `commits/` holds one more object of 16 kB for every 512 live files that are in no checkpoint. A leader's first copy names all of those.

## Still open
A store that loses its newest files together with *every* trace of their versions (the lease, the high-water mark and the newest copy, with an older copy put back) is the same, object for object, as a backup of an earlier moment. No recovery can tell the two apart.

## Review
A second engineer ran real nodes to 1,130 unmerged files over three terms. Each of three files that was removed in turn was named, and so was one after a second recovery. With none lost, every record was there once, and retries added nothing.
With `commits/` put back by one version and the newest file lost, the command refused if the node had lived 3 s longer. If it was killed at once, the command exited with 0: that is the case above, since the lease and the mark lag by about a second.
Stores of e3ae1b8 (with `--keep-all`) and of 62a37f9 (without), merged or not, kept every record once through two recoveries and retries.
