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

A node takes the tag from the reply that gave it the version. At first it [guessed it from the last heartbeat](N-a-name-gets-the-last-leaders-tag.md).

A log of every merge was the other design. It would prove row by row what this can only compare ([RC3](../RC3-recover-drops-one-of-two-histories.md#still-open)), but it cannot tell a dead upload from another history's, and so must keep both for the retention.

In the simulation an object of no history must now stay, and a second one that is named as an upload must go after the grace. Three tests that planted a file under an invented name, or one shorter than its entry, now plant what a dead writer would leave.

## Review of the changed tests
A second engineer compared them with the old ones.

**The outside script for half-written files** ([L22](L22-foreign-and-half-written-files.md)) is as strict. Its control planted a whole upload under an invented name, which is now a stranger and stays. The corrected copy keeps a real file's version and tag, and changes no limit and no verdict.
Both versions find the bug in e3ae1b8, and the copy holds on c796b1d and with the tags. Its staged file has the real tag too, so only `accidents::salvage::control::in_a_folder_strays_are_left_alone_and_half_written_files_are_deleted` still shows that one with any name goes. The script for other people's files is unchanged, and holds.

**The simulation's rules** were less strict in two places, which are mended.
- That a foreign object stays is a new check. But the second object, which must go after the grace, was planted only if a file was live: in 56 of 75 runs. It is now planted in all.
- A sleeping node's late upload was excused for the rest of the run, even once a later recovery had listed it. It now stays excused only if that recovery left it out for equal rows, which keeps it by design.

That excuse has since gone altogether, since [a node no longer makes such an upload](N-a-sleeper-uploads-after-a-recovery.md). No run lasts until a stranger expires.

## Review
A second engineer killed and paused nodes under load, before and after a recovery. All 31 uploads that were left over went after the grace, and none was taken for that of another history. In random histories with older files copied in, no last copy was deleted.
