# The scan lane

**The problem.** At full size scans take about 7 of 24 cores, and the threads for large queries hold only 3.6 of those (measured). A query became large once it had used, or was expected to use, 2.5 CPU-seconds.
The expectation came from three guessed costs, of morsels, opens and segments. It also lowered the rank of the dearest everyday queries, which [set the main number](where-the-time-goes.md).

**The roofline.** An everyday query waits for a scan no longer than one time slice. A scan needs the front only for its first morsel, of a few milliseconds.

| option | |
|---|---|
| Call every query large sooner | [Tried](isolation.md#the-order-in-a-backlog), with no clear gain. A page of rows may need as much CPU time as a small scan |
| Decide only by the request and the catalog | A quiet service shares its files with hundreds of others, so the catalog overstates its rows a hundredfold (guessed). An everyday query in the back may starve |
| **Decide by the request what may be a scan, and by the rows how soon it is one** | Chosen |

`plan::Lane` has three answers. What counts or the index lead to is everyday work, as are edges, the newest rows, and pages of anything that summaries count.
Other reads of all services are scans from their first poll, at 50M rows. The rest become scans once their footers show 100 MB to read. So does a count that puts several conditions to the segments in 256 objects.
A query that has used 2.5 s on a node still becomes one.

The expected sizes are gone, and with them two rules about previews: a new scan has used least, and so goes first among scans. Tasks on peers carry the lane.
The bytes that a query is known to need still rank it for the network, hedging and the cache.

Scans share 256 reads in flight on a node, the newest reader first. A bound of 64 would hold a lone scan to about 1,800 GETs a second (computed), where 256 leaves it as it was.

**A query that has waited a second** for a place and for its first turn starts on the newest version that its node has, unless it named one. That asks no leader: a later version of the same history has all that the first had to.

## What it gained

**No gain has been shown.** On three nodes with 60 services, with the lane and without it side by side, the same number of queries became large: two of about 345 (measured, once). The other scans of so small a store read too little.
Scans' first answers took a median of 327 and 328 ms. Neither the bound on reads nor the new snapshot was timed. The share of scans' CPU in the back, at full size, is the figure to take next.

**The risk** is a scan of one service's day. It may now go to the back at 0.6 s of work where it went at 2.5, and then gets a tenth of full cores.
