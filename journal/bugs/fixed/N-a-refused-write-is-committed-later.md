# N: A write that got its 503 is committed by a leader that comes later

- **State:** fixed
- **Test:** `ingest::tests::rows_without_an_identity_are_not_committed_by_a_leader_that_comes_after_their_refusal`, `catalog::tests::a_commit_that_is_withdrawn_too_late_is_told_that_it_was_applied`

## How it showed
By asking what becomes of a write that is refused [after 17 s](P05-writes-wait-for-a-leader.md) while its flush goes on.

Nothing is lost: it was not acknowledged, and what it adds, it adds in one snapshot. Records with an identity are not doubled either, since of the late commit and the retry's, the second names a stored id and is refused.
But records without one are promised not to be committed once their client has been refused, unless the commit has left already. In the test, the lease lapses during an upload, the client is refused
while there is no leader, and the next leader stores its line. The client's retry would store it again.

## Cause
A flush looked for such requests once, before its commit. The commit was then attempted again and again for 20 s, whether or not any attempt had reached a leader.

## Fix
It looks before every attempt. If a request has been given up, it sends a *withdrawal* in the commit's place, under the same operation id. The leader keeps one outcome for each id, so either an earlier attempt was applied and the
flush is told so, or none ever can be. The other requests of the batch then begin again, with a new file.

## Cost
The protocol between nodes has a new change, `Withdraw`, and the ledger a new outcome, `Withdrawn`. An older leader understands neither, so during an upgrade such a flush ends in a 503 for its whole batch, once its attempts have run out.

## Still open
An attempt that has reached the leader may still be applied after the refusal, as any request may whose reply is lost.
A recovery [keeps a withdrawn file](../N-recover-keeps-a-refused-upload.md) that no later one replaces, as it may any upload that was not acknowledged.

## Review
The catalog's simulation withdraws a third of the commits whose attempt fails, and holds on its 1,000 seeds of faults. A second engineer planted three bugs:

| planted | caught by |
|---|---|
| The commit is never withdrawn | the first test above |
| A withdrawal ignores an earlier outcome | the second test, and the simulation on 52 seeds of 200 |
| A withdrawal's outcome is not kept, so a delayed attempt is applied after it | the simulation, on 1 seed of 200 |

Then, with each node a process, the only leader was killed while an ingester's upload hung. Four clients sent a log each, two with an identity and two without. One of each pair hung up, the other waited for its 503, and all tried again once a leader was back.
One run of each case, and the copies of each log without an identity:

| ingester | leader | away for | after the retries | after `stratum recover` |
|---|---|--:|--:|--:|
| 62a37f9 | 62a37f9 | 5 s | **2** | **2** |
| 5c287dd | 5c287dd | 5 s | 1 | 1 |
| 5c287dd | 5c287dd | 18 s | 1 | **2** |
| 5c287dd | 62a37f9, which also recovered | 5 s | 1 | **2** |

No acknowledged log was lost, and none with an identity was doubled. So the fix holds on a running store, and the last two rows are [a bug of their own](../N-recover-keeps-a-refused-upload.md).
