# N: An older catalog passes for current if its `commits/` is put back with it

- **State:** open
- **Test:** none yet

## How it showed
In the [check from outside](../outside-checks.md) of 646a48f, seeds 58126, 58032 and 58132. `catalog/`, `cluster/`, `watermark/` and `commits/` were copied, one node acknowledged some more requests, and was killed. Those four folders were put back, and `data/` stayed as it was.

The node started, and answered without the later records. With 20 requests sent one after another, 1,000 of 1,050 acknowledged logs were missing. A single request was missed in the same way, even if the node lived for 5 s after it.
The catalog does not know their files, so by [the guarantees](../../docs/guarantees.md#no-accident-destroys-data) they are deleted after the grace. The runs did not wait for that.

## Cause
This is inferred from the objects' names, not from the code. The only trace of a later version is then the name of a data file, and that lags. All 20 files were named after version 2, at which the copy ended.
With 2 s between two requests they were named after versions 2 and 3, and the node refused the catalog as older. A single file looks like an upload that was never committed.

[L09](L09-lost-last-commit.md) closed this gap only where `commits/` is current.

## Still open
All of it. After putting back those folders, run `stratum recover` within the grace. In seed 58132 it brought back every record, once, in each of the five stores that had been served without them.
