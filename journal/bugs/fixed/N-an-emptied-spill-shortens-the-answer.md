# N: A spill that is emptied or damaged shortens or changes the answer

- **State:** fixed
- **Found by:** a tester of 79a50df0
- **Test:** `spills::tests::a_spill_that_was_emptied_cut_or_overwritten_is_worth_a_retry`. The tester's script fails on the server of 79a50df0.

## How it showed
A file in `--cache-dir` was cut to no length while a query ran. `count(DISTINCT body)` was then 740,254 for 1,200,000, with a 200 that was not partial. Bytes that were overwritten came back in a row, and a cut within a message was a 400.

## Cause
DataFusion takes an empty spill for one without rows, and has no checksums.

## Fix
The node and the workers keep a checksum of each 128 KiB of a spill in memory, and hand on no byte before its block has matched (`scan::spills`). A block that differs or is missing fails the query with the 503 of "could not spill".

## Cost
Spilled bytes are hashed as they are written and as they are read. That was not timed.

## Review
A second engineer emptied, cut, overwrote, lengthened and deleted the spills of a sort and of a `WITH` query that is read twice, on two nodes. Each of ten runs gave the right answer or a 503.
