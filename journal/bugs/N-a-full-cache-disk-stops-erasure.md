# N: After a cache's disk was full, no purge is ever erased

- **State:** partly fixed
- **Found by:** the fault checker, on 2fa7db6f with `--faults 90 --removals --alerts --shippers --backups --seed 83102`
- **Test:** `cache::tests::a_disk_is_erased_after_failed_writes_have_stopped_its_flusher` in `stratum-store`, which was seen to fail

## How it showed
The last 266 of 634 purges were still `removed` after the cluster had been idle for 170 s. The leader logged nothing. Their rows were in no answer, but one node's cache was never emptied of them.

My first guess was a rollup that stayed outgoing, since one small file had gone unmerged for ten minutes. The purges' order ruled that out. The cause was in one node's log, among 250 backtraces of the checker's flipped bytes.

## Cause
When a write fails as foyer 0.22.6 moves on to its next block, it keeps the last block as its current one, and later finishes that a second time. An assertion then fails while it holds the lock of its blocks, which poisons that lock and ends its flusher.
The next `clear()` panics on the same lock. That ended the task which empties the node's caches for purges, so the node never again reported an erasure, and the leader waited for it.

## Fix
`clear()` runs as a task of its own, and the files are truncated whatever becomes of it. It gets a minute, since one that was already waiting when the lock was poisoned would never wake.

It would be better to hide failed writes from foyer, since every read is verified anyway. Its `IoEngine` cannot be implemented from outside, because the types in its signatures are private. Reserving the files' space would take all of `--cache-size` at the start, and would not help against `EIO`.

## Still open
Soon after that panic the node caches in memory only, until it is restarted. A failed write can also end the flusher by another panic, which leaves the lock sound and the erasure working. Two later runs of the checker showed that.
