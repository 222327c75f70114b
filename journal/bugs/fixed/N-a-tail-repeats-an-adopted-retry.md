# N: A live tail repeats dropped logs when a leader adopts the upload of their retry

- **State:** fixed
- **Test:** in `ingest`, `tests::late_retries::an_adoption_does_not_commit_again_what_a_shorter_retention_has_dropped`, which was seen to fail without the fix

Found by the fault checker: `--seed 20103 --faults 90 --id-shards 3 --shippers` on 9b607ce3 broke `ExactTail` alone. By reading, release 0.2 has it too.

**How it showed.** A batch of logs from two weeks ago took five tries under overload, and was stored once. Then every node was killed, with the upload of one of those tries undecided. 20 s later the retention was shortened, and with the checker's `--grace` of 2 s the batch was dropped. 4 s after that the leader logged `committed an upload that the catalog lacked`, and two tails gave the batch as new.

**Cause.** An adoption leaves out the rows whose ids are stored. But an id whose rows are gone for good counts as absent, and the adoption read that as "never stored". No search could see the second copy, which lies behind the same horizon. The tail shows what arrives even if it has expired.

**Fix.** An adoption also leaves out the rows under ids that the index would have forgotten. One function says which those are, for the index and for the adoption.

It takes a `--grace` that is shorter than the time for which an upload can be committed, so the default was never at risk. With such a grace, rows can still be dropped in the moment between any flush's question and its commit. That has not been seen.
