# RC2: A recovered copy that is synced again is served without the new records, which are then deleted

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `accidents::histories::a_second_sync_into_a_recovered_copy_is_refused_and_then_recovered`, `provenance::tests`, and in the simulation `the_invariants_hold_whatever_the_accidents`. With the server of c796b1d the first still waited after four minutes, and was stopped.

## How it showed
A store was moved in two passes, and `stratum recover` was tried on the copy after the first. A node then answered without what the second had brought, and deleted those files after the grace.

## Cause
A recovery skipped far ahead, so all that the original wrote later looked old. Any unlisted file below the floor was taken for replaced or never committed.

## Fix
**Names tell their history.** 24 bits of a file's or a segment's name are those of the epoch that wrote its version (`catalog/src/provenance.rs`). A recovery records the files that it saw, and how far it saw each epoch go.
An unlisted data file is deleted after the grace only if the catalog's epochs or that record account for it. So a dead ingester's upload goes as before. Any other is a *stranger*, and stays until its rows must have expired. A mark from before a recovery, which that did not see, stops a leader.

A node takes the tag from its leader's heartbeat. If another term has begun unseen, a name can get the last one's: that happened in one of about 2,000 simulated runs, for a cause that was not traced. Such a file is committed and merged as any other. Only if its writer dies first is it a stranger, and kept too long.

A log of every merge was the other design. It would prove row by row what this can only compare ([RC3](RC3-recover-drops-one-of-two-histories.md#still-open)), but it cannot tell a dead upload from another history's, and so must keep both for the retention.

In the simulation an object of no history must now stay, and a second one that is named as an upload must go after the grace. What a node uploads after sleeping through a recovery may stay too. Three tests that planted a file under an invented name, or one shorter than its entry, now plant what a dead writer would leave.
