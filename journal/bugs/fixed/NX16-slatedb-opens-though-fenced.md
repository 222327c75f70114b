# NX16: SlateDB 0.18.0 opens though it was fenced during its replay

- **State:** fixed
- **Found by:** reading SlateDB's history (its pull request 2231)
- **Test:** `system::slate::tests::an_opening_that_is_fenced_during_its_replay_fails`. Without the fix that opening succeeded

## How it showed
It has not. SlateDB checks its epoch after it writes its fence, and then replays the log. Meanwhile a later writer may open and flush, the collector may delete the log, and a third writer's late fence may take a deleted write's place.
The first then opens without that write, and with the later ones.

## Whether Stratum can meet it
Only just, and it would lose nothing.

- The stale writer cannot commit, since its next object of the log is the later writer's fence, and fences are never collected.
- It answers only while it has the lease. So the later writer must be a deposed node that still trusts its own, as after a freeze with all its clocks.
- Its head is checked against the watermark and the last commit's copy, and its entries against the head's totals. A gap there is taken for a damaged catalog, and the advice to recover would be wrong.

With the late fence added to the test, the opening failed even without the fix: `Prefetch` had listed the write's length, and the short read made SlateDB look at its epoch. A folder has no prefetch, so that is luck.

## Fix
0.18.1 and 0.19 have the fix, but depend on a crate that could not be fetched. `Slate::open` now asks `Db::refresh_manifest` after the replay, which fails if the epoch has moved on. Remove that with the next upgrade of SlateDB.

## Cost
One more look at the manifest in each takeover, beside the read of the head. It was not timed.
