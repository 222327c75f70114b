# N: After `recover`, a retry doubles a record if two tries of its request were flushed together

- **State:** fixed
- **Test:** `file_ids::tests::two_tries_in_one_file_have_the_receipts_that_their_commit_stored`, in `stratum-dedup`

## How it showed
Seed 22235 of `the_invariants_hold_across_recoveries_whatever_else_is_lost`, at 1ef0c25: a version held a row twice. Two tries of one request were in one batch. One had its oldest record refused, and the other its newest. The commit stored all three records, under a receipt for all three. After a recovery, which had no doubts, a third try stored the oldest again.

## Cause
The file keeps a receipt for each try, and of those only the one with the newest row counted. [An earlier fix](N-recover-forgets-part-of-a-receipt.md) united the receipts of different files only.

## Fix
The tries of one file are united in turn, by the rule that their commit used. No format changes, so it applies to files that are already stored. Seed 22235 passes with it.

## Cost
A recovery makes one hash table of requests and blocks for each file.

## Review
A second engineer compared the fix with what a commit does (`Batch::meet`), by reading alone, and found no fault. A receipt that is too wide would lose a record, since its retry would be left out.
But two receipts are united only if the later try refused nothing between them, so the union covers no record that both tries refused. That also holds where the recovery unites and the commit did not need to, as for rows stamped on arrival.
A file of e3ae1b8 never has two tries of one request. It has not been tried with real nodes.
