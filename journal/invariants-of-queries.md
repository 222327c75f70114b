# Two invariants of queries, as code

A review found that both rested on comments.

## Each row is counted once

`PeriodAccounts` checked the services and periods within one tile of summaries. Nothing checked that the tiles, the edges and the rows make up the range, and a gap or an overlap there would be a wrong count that nothing later could notice. `plan::assert_tiled` now does, at the three places that cut a range: rollups' tiles, summaries' tiles, and the edges that are read apart.

It sorts a few dozen ranges for each scan, so it is on in release builds, and a failure is a 500 for that query alone.
A ledger that every source reports to as it ends would also cover the blocks that stand in for merged files. It was not built: a scan's parts end at different times and on different nodes, and the random comparisons with a plain table cover those.

## Only a principal can query

The node held a plain `Engine`, which saw every row, and one call gave a handler a filtered copy. A new route could have used the node's own. That is now a `NodeEngine`, which has the caches and the peers and no method that queries. `for_request` is its only way to an `Engine`, and an `Engine` has no way to shed its filter.

It is one type with a parameter, since two structs would have repeated eight methods. `query` still knows no `Principal`, which belongs to `http`: the one caller of `for_request` is `Queries::for_principal`.
