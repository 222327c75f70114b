# KN32: A recovery doubles the last upload of an ingester that was killed

- **State:** partly fixed
- **Test:** `accidents::salvage::writers::the_upload_of_an_ingester_that_was_killed_is_not_doubled_in_silence`; the side that we take: `a_recovery_keeps_and_names_a_killed_ingesters_upload_if_the_leader_crashed_too`

It was known, and independent testing showed it again: ten plain lines became twenty, with exit code 0.

[The earlier proof](N-recover-keeps-a-refused-upload.md) says that the bucket cannot tell an upload that was never committed from one whose commit was lost in the last second. That holds only because the lease lags. A leader that is stopped knows its last version, so it now says in the lease, or the lock, that this is final (`election/last_word.rs`). The next holder withdraws that before it commits anything. If the last commit's copy is of that version and names all files, a plain recovery leaves out the requests without an id of every other upload.

That ends the double when nodes are stopped as the manual says. If the last leader crashed too, the two histories still leave the same objects, and leaving the upload out [has lost records in the simulation](N-recover-keeps-a-refused-upload.md#still-open). It is then kept, and the command exits with 3. So it is with `--keep-all`, and after a recovery that was killed.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.

## A second attempt
It dropped the need for a final word: whenever the highest copy is current and names all files, every other upload lost its requests without an id. That passed the simulation of recoveries on 600 seeds (70000 to 70599), and left such a request out in 359 of the last 400, against 284. The first attempt had failed there before those commits had [their copies under `data/`](../last-commit.md).

It was still not taken, since two histories that the simulation did not tell apart leave the same objects. In both, version 5 is the highest copy, the lease is not final, and upload U is named at version 5.

1. U's ingester and the leader were killed before U's commit.
2. U was committed as version 6 and acknowledged. Then all but the Parquet files was restored, from a snapshot of the running store at version 5.

The attempt loses U's logs in the second, and exits with 0. No further object can tell the two apart, since such a restore takes it away too. The second is much rarer, but a double can be purged and a loss cannot be undone. This was reasoned, and not run.

## The exit code under load
A check that kills every node under load, and then demands that `stratum recover` exits with 0, fails whenever an upload with a log without an identity was under way. That is this case, and 3 is the right answer: with 0 a possible double would be silent.
