# What a row remembers of how it was sent

[The one rule for retries](one-rule-for-retries.md) left three faults, which [its test](testing-one-rule.md) and its own model had shown. In each, the row kept too little for the decision, so each cure changes what is stored at level 3.
Only the options marked as chosen were built. The others were rejected by reasoning.

## The width of a link

After the id window, a pair is known if either of its rows has the other's hash in `_link`. With 16 bits a side, two new neighbours that each equal a stored row passed for a retry once in 33,000 times, and under a key in silence.
The chance grows with the number of equal rows. A test that stores one log beside 4,000 different neighbours lost the 30th new pair that it tried.

| option | bytes a row | chance for a pair, computed | |
|---|--:|--:|---|
| 16 bits | 4 | 1 in 33,000 | |
| 16 bits, and both rows must agree | 4 | 1 in 4 billion | It stays at 1 in 33,000 to 65,000 where ids are lost or one of the two is purged, since only one link is then left to ask |
| **32 bits** | 8.0, measured | 1 in 2 billion | Chosen. It adds no clause, and holds in every case |
| 64 bits | 16 | 1 in 10^19 | The hash of a row's block has 32 bits too, and would then be the weaker test |

That costs 4 more bytes for each log without a uid, and nothing for spans or logs with uids. By computation, the short logs of [the earlier measurement](one-rule-for-retries.md#what-it-costs) go from 14.1 to about 18 bytes with their ids, against 44.5 with release 0.3.
The 8.0 bytes are the growth of one file of 102,400 logs, flushed or merged. The column is now plain, since deltas of 64 random bits save nothing.

The floor is about 4 bytes, because each hash is stored twice, once in each neighbour. zstd does not find those repeats of four bytes. Storing one side only would lose the pair when that row is purged or rejected.

## The key of a small block

A log in a block without an identity has its request for its delivery, so that a reused key does not cancel it. Its tombstone therefore showed no key, and a cut retry brought it back ([KN104](bugs/fixed/KN104-a-purged-log-returns-under-its-key.md)).

| option | |
|---|---|
| Seek its tombstone by content | It rejects an equal log under another key, which the manual promises to store |
| Give the row its key for its delivery | Equal rows of two requests under a reused key would cancel each other, in a retry's count and in a recovery |
| A delivery with both | A recovery compares deliveries as text, so two tries on either side of the upgrade would differ |
| **The key's hash in `_link`, which such a row did not use** | Chosen. The purge takes the fingerprint under that key, where rule 4 already looks, so `decide` is unchanged |

It takes about 8 bytes for each run of rows with one key: 1.1 bytes a row for requests of eight logs, and 8.0 for requests of one (measured as above).
A recovery now also purges an unconfirmed upload of another piece under that key. It no longer purges an unconfirmed upload of the same request from the other side of `stratum upgrade` by this tombstone, since only one of the two rows shows the key. Neither case was run.

## A block in any order

Where ids were lost, a reordered retry was known only if every log of it equalled a stored row. One log without a time spoiled that, and the links then showed new neighbours ([KN123](bugs/fixed/KN123-a-reordered-retry-after-lost-ids.md)).

The first plan was only to pass over logs without a time in that test. It had two faults. A single new log that equals a stored row would be left out beside any log without a time, which release 0.3 stored. And a log that the first try had rejected would still spoil the test. So there are two changes:

1. **A row's delivery has the hash of its sorted block,** if ids would know that block in any order. That is exact and costs no bytes. A retry seeks both hashes, since older rows have the other. Rows under a key have no such hash.
2. **Links are overruled if every log with a time equals a stored row.** Runs are then judged as release 0.3 judged them, and counted in the reply unless they are certain. This covers keys, and times in milliseconds. Its price is that of 0.3: after a loss, a replica's block with the same timed logs in another order is left out.

A wrong guess: I took a reordered retry with once rejected logs to be undecidable under a key, and wrote its test. The node knew it, because the key had no other rows between. It is undecidable only if the key has such rows, and the manual has that case.

## The model

Its store that loses ids now gets back those in `_name`, as a node does. A seventh invariant says that a block in any order then doubles no log with a time. Before the fixes it failed at seed 312, among others.
The fourth invariant excused every row that had its request for its delivery. It now excuses only those from below level 3, and failed at seed 89 before the fix.
