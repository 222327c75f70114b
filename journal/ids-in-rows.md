# Giving records without a time their ids back

## The problem

Where ids are lost, a retry is compared with the stored rows and the tombstones of its time. A record that states no time has another at each try, so only its id can find it. A recovery and a purge could work that id out from the row of a log with a uid. They could not for a record that came under a key, or that is known by its place ([OP9](bugs/fixed/OP9-a-resend-after-a-salvage-undoes-a-purge.md)). And without a recovery nobody read the rows at all ([KN31](bugs/fixed/KN31-timeless-ids-have-one-copy.md)).

## What the column holds

The bytes are computed, not measured. An id has a hash of 16 random bytes, and a time that its neighbours share.

| `_name` holds | bytes for a line with a uid | for a keyed line | |
|---|--:|--:|---|
| Every such id | 16 | 16 | Reading them back needs four narrow columns. But every line of `stratum ingest` and every document with an `_id` would pay for an id that its uid gives |
| Only the ids that the row cannot give, and otherwise NULL | 0 | 16 | A footer then cannot tell which row groups have a record without a time, so all rows with a uid must be read. With the supplied Collector that is every row |
| **Those, and otherwise an empty text** | about 0 | 16 | Chosen. The footer names the row groups |

It is text, in Base64. An id is 24 bytes and a row may have several, so a column of 16 raw bytes would not do. zstd takes the slack out of Base64.

## Who reads them back

| option | |
|---|---|
| A compactor, as first designed | It needs a job in the catalog and a way to tell ingesters that it is done. A cluster without a compactor would wait for ever |
| Look each uid up in the index of tokens | Only uids that look like ids are in it, and no keyed id is |
| **The ingester that meets the loss** | Chosen. It already does so for the ids of purges, and already makes the right writes wait |

The work must not be repeated by every process for a whole retention. So it ends with the commit of one more id, a hash of the tenant and the loss. That needs no new kind of state, and expires with the rows.

## What it costs, and what is left

- After a loss, a tenant's writes without a time wait until one footer has been read for each file that is older than the loss, and every row group with a `_name`. They get a 503 if that outlasts their request. Other writes do not wait. In a large store of such records this can take hours, and it has not been measured there. Ingesters that begin at once each do all of it.
- Rows from before level 3 have no `_name`. That ends with one retention.

## A second loss

A loss is known only by its newest version and row. So a second loss that lay within a first one started no second pass. In the test, a resend took 95 rows to 140, and to 145 at an ingester that had met the first loss, since five purged logs came back too.

| option | |
|---|---|
| A registrar notes the version at which it first sees each loss | A lost segment stays listed until it is merged, so each new registrar would see it anew, and start a pass of hours. To prevent that takes new state in the manifest, and a write before the answer |
| A marker for each lost segment | After the loss of a whole folder, each segment starts a pass when it is first met. And a segment can be lost while the pass runs |
| **The pass commits every id of its rows, even those that are still stored** | Chosen. Each then has a copy that is newer than the loss. To lose the older copy does no harm, and to lose the newer one is a loss of a higher version |

My first guess was that a loss needed a name, and I had nearly designed the first option when I saw that it need not. Neither of those two was built.
A stored id is committed again with the next revision of its receipt, which commits already allow. No stored format changes, and registrars know nothing of it.

A recovery keeps the segments that it does not doubt, and names those that it writes by an earlier version than its own. So their loss looked like part of what it had made good. An ingester now counts any loss that a registrar reports as later than the last recovery.

**Cost, computed and not measured.** A pass writes all those ids, and not only the missing ones: about 38 bytes each, until merges drop the older copies. The ids of purges are written again by each ingester that starts after a loss. Both lengthen [the wait](bugs/KN110-writes-wait-for-lost-ids.md).

**Left.** A loss or a recovery under a release that recorded no version for it counts as one of every version. Until the rows of its times expire, a later loss of only such rows' ids starts no pass.

## The recovery keeps its own count

The plan was for a recovery to decide by the same function as a flush, and so to delete `file_ids/held_rows.rs` and the ledger. That was not built. The function needs the stored copies of each record, by fingerprint. A recovery compares uploads by their ids alone, and reads rows only in doubt, through `DataFiles`. It also lets the try with the latest stamp keep a row, which no flush has to do. So the fallback of the design holds: the two files stay, for recoveries only, and a pair that its block repeats is not trusted there.
