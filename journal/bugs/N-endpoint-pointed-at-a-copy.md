# N: A running node whose endpoint is pointed at a copy destroys records of the original

- **State:** no fix exists
- **Test:** `simulation::copies::a_node_whose_endpoint_is_pointed_at_a_copy_adds_nothing_to_the_original`, `a_leader_whose_endpoint_is_pointed_at_an_older_copy_acknowledges_nothing`, `a_slow_bucket_does_not_let_in_a_file_that_only_a_copy_has`, `a_leader_notices_a_copy_that_has_its_latest_lease_but_not_its_last_commit`, `a_leader_whose_last_copy_of_a_commit_is_deleted_soon_goes_on`, `a_lone_leader_goes_on_after_each_loss_of_its_commits_however_long_it_was_idle`, `queries_go_on_while_looks_for_the_last_commit_fail`, `looks_for_uploads_that_fail_hold_up_only_the_commits_that_need_them`, `accidents::copies::a_leader_acknowledges_nothing_into_an_exact_copy_until_it_is_restarted` (seen to fail with the server of 79a50df0), `a_leader_acknowledges_nothing_into_a_copy_that_lacks_its_probes` (seen to fail on 831e09a), `what_a_leader_acknowledges_on_an_exact_copy_is_durable_there`, `simulation::seeds::the_invariants_hold_while_a_node_is_pointed_at_a_copy_of_the_store`

## How it showed
With a relay between a node and its bucket, which was switched to a copy, as a change of DNS would. An ingester acknowledged records whose file was only in the copy. A compactor's merge entered the original's catalog, which then deleted the inputs.
A leader acknowledged into the copy, and left the original's standby refusing its own store.

## Cause
[L01](fixed/L01-a-copy-joins-the-original.md)'s proof of place was made once, when a node joined.

## Fix
A commit or a swap from another node names its new objects, and the leader looks for each in its own bucket before it adds any (`catalog/src/node/place.rs`). If one is missing, that node must prove its place again.
It does not look if the operation has been decided before, or is sure to be refused for an id that is stored.
A leader already reads its lease before every ack. If that is older than one that it has seen, it ends its term.
A replica that lags by under a second may have the latest lease. So beside each write the leader also looks for the previous version's object under `commits/`, and ends its term if that is missing.

An exact copy has all that. But `aws s3 sync`, `rclone` and their like put each object anew, and the bucket stamps it with that time. So the store has an object that is written once, `probe/anchor`.
A node that may lead notes its time when it joins, and reads it again before it leads and beside each commit. If the same bytes have another time it acknowledges nothing, and does not lead until it is restarted,
or the endpoint is pointed back, or it has followed a new leader there (`catalog/src/system/anchor.rs`). This tells *who* has moved, and needs no peer.
A copy without `probe/` looks as if that folder had been emptied. So a second anchor, `cluster/anchor`, is read whenever the first is missing or has other bytes. A copy that lacks both has no lease either.

## Cost
A HEAD for each object that another node adds, before its commit. So the acks of every node but the leader are one small request later, however slow the bucket, and cost $1 a month more for each flush a second (computed). Calls have one more field, which 62a37f9 skips.
While those HEADs alone fail, only the leader's own writes are acknowledged.

A HEAD for each version of the catalog, beside its two PUTs and its GET: $8 to $16 a month under steady load (computed), and one more request of which an ack waits for the slowest.
The anchor costs as much again, for a GET, and four more round trips at a node's first start. To put every object again under running nodes stops their writes until one is restarted.
If `commits/` is deleted under a leader, writes pause for as long as it takes to open the catalog again.
While this HEAD fails, each write ends the leader's term, and its successor acknowledges it. Simulated, a flush then took 2 to 3 s, and a tenth of the queries were marked stale.

## Still open
A leader does not notice a copy that has its latest lease, its last commit and the times of the original's objects, as S3's own replication or a clone of a server's disk makes it. What it acknowledges from then on is in the copy alone.
No cure exists: such a copy answers every request as the original would have. Peers whose uploads the leader lacks prove only that somebody has moved, and not who.

To refuse whenever peers and the leader see different stores was weighed and not built: one ingester with a wrong endpoint would then stop every write. Nor would it cure this, since a peer finds out only after the leader's first acks. To make each ack wait for a peer's look fails too, as soon as that peer is down or has moved as well. What the leader acknowledged into the copy [can now be brought back](RC3-recover-drops-one-of-two-histories.md), by syncing the copy into the original and running `stratum recover --keep-all`.

An endpoint that sends some of the *leader's* requests to each copy is not always noticed either, since a look says nothing of where another request went.

## Review
A second engineer found that while the bucket was slow, the leader looked beside the commit and not before it. A file that only the copy had was then listed, with its ids. The look now always comes first, and the new test fails otherwise.
The story of copies had gained a node, and so other runs for its seeds. It now runs both ways.

A third engineer saw both tests of a repointed ingester fail with the look taken out, and found no test made less strict. Looks for uploads that fail or hang hold up only the commits that need them, and move no lead.
`a_bucket_that_is_very_slow_is_not_taken_for_a_silent_one` was unchanged, and passed, but [by the luck of its 20 seeds](fixed/N-refused-commits-on-a-very-slow-bucket.md).
The look for the previous commit is that engineer's.

A fourth engineer saw its test fail without it, and tried to make it depose an honest leader. A leader looks only for an object that it has written or listed itself, and removes that only after the next commit.
- Simulated, the object was found missing once in 400 runs with random faults, by a leader that had been deposed some 70 versions earlier. It never was in 150 runs with slow links and a full bucket, or in 150 with recoveries.
- A real node on a folder took writes after an upgrade from e3ae1b8 and from 62a37f9, after being killed, after `commits/` was deleted while it was down, and after `stratum recover`. None of these ended its term.
  Deleting `commits/` under it did, and that write took 0.9 s. Each record was there once at the end.
- The simulation's failing HEADs had spared this look. What it costs when it fails too is now under Cost, and has a test.

That review missed that the look [gave up too soon on slow reads](fixed/N-slow-reads-stop-commits.md), which an end-to-end test showed.

A further engineer read the check of the anchor, and killed leaders under load on a bucket that lost replies. None took its own bucket for a copy.

Another read the spare anchor, and deleted `cluster/` and moved the bucket's clock under load. No node took its own bucket for a copy.

## How it ended
The proof holds: a node sees only replies, and an exact clone gives the same ones. The records are durable where the endpoint leads.
