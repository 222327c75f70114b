# KN32: A recovery doubles the last upload of an ingester that was killed

- **State:** partly fixed
- **Test:** `accidents::salvage::writers::the_upload_of_an_ingester_that_was_killed_is_not_doubled_in_silence`; open: `known_issue_a_recovery_doubles_a_killed_ingesters_upload_if_the_leader_crashed_too`

It was known, and independent testing showed it again: ten plain lines became twenty, with exit code 0.

[The earlier proof](N-recover-keeps-a-refused-upload.md) says that the bucket cannot tell an upload that was never committed from one whose commit was lost in the last second. That holds only because the lease lags. A leader that is stopped knows its last version, so it now says in the lease, or the lock, that this is final (`election/last_word.rs`). The next holder withdraws that before it commits anything. If the last commit's copy is of that version and names all files, a plain recovery leaves out the requests without an id of every other upload.

That ends the double when nodes are stopped as the manual says. If the last leader crashed too, the two histories still leave the same objects, and leaving the upload out [has lost records in the simulation](N-recover-keeps-a-refused-upload.md#still-open). It is then kept, and the command exits with 3. So it is with `--keep-all`, and after a recovery that was killed.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
