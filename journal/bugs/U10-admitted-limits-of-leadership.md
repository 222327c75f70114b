# U10: Limits of leadership that the documents admit

- **State:** partly fixed
- **Test:** `simulation::sickness::two_nodes_that_cannot_reach_each_other_do_not_keep_taking_turns`, `nodes_answer_and_start_though_the_leader_dies_while_the_bucket_is_full` and `an_idle_node_that_has_lost_the_bucket_is_not_ready_within_five_seconds`; `sickness::a_bucket_at_its_quota_is_queried_though_every_node_is_restarted`; `catalog::tests::places::a_standby_takes_over_a_folder_from_a_paused_leader_which_then_follows` and `a_folders_leader_that_runs_keeps_the_lead`; open: `simulation::two_leaders::known_issue_two_leaders_can_write_while_the_bucket_ignores_conditions`

## How it showed

1. Two nodes that cannot reach each other take turns to lead.
2. On a folder, a paused leader keeps the lead.
3. With a full bucket, a dead leader has no successor.
4. An idle node that has lost the bucket stays ready.
5. Two leaders can write at once if the bucket's conditions lapse.

## Cause

1. Each resigned when the other complained.
2. The kernel frees a lock only when its holder dies.
3. Taking the lease and opening the catalog are writes.
4. An idle node asks the bucket nothing.
5. Conditional PUTs are the only fence.

## Fix

1. Fixed: a node resigns for a complaint at most every five minutes.
2. Fixed: a node leads only while the file that it has locked is the one at `cluster/leader.lock`, and checks that before each reply, write and delete. A standby that is out of touch creates `cluster/challenge`,
   which a running leader deletes within half a second. If it is still there after 2 s, the standby puts a lock file of its own in place. The ledger fences the old leader as on S3.
3. Fixed for queries, which are all that a full bucket allows. A node that has had no leader for 4 s, and whose own write is refused, reads the ledger without opening it for writing (`node/leaderless.rs`).
   It does so anew for each query, so the answer is fresh even if some node leads after all, though beside a busy one a reading may fail, and the query is then refused. If the ledger and `commits/` differ by their last version, it answers from the earlier and says that it is stale.
   It may serve a version that a living leader has stored but not published. The simulation found that other nodes then called that snapshot unknown; they now give a retryable error.
4. Fixed: a node that does not lead makes one small read every 1.5 s, if `/ready` has been asked in the last two minutes.
5. Open: see below.

## Cost

1. Of two nodes that cannot reach each other, one now takes no writes for five minutes at a time.
2. Two `stat` calls for each check, and a new field in the lock file. A leader of an earlier release, which lacks it, is not deposed. If the lock file is deleted, the leader's term ends and the lead is taken anew.
   Across machines on NFS the check is only as fresh as the client's cache of names, so a leader that wakes may confirm an old snapshot unless the mount has `lookupcache=none`.
3. Such a query reads the ledger's log first, and a node that is out of touch tries one write every 2 s.
4. $0.70 a month for each such node at S3's list price (computed).

## Review

A second engineer raced three standbys for a real folder under load, 38 times. The leader was paused, and woken about when its lock file was replaced. In about half the rounds two of the standbys were paused just then too, for up to 4 s.
The file was replaced 46 times. All 10,270 acknowledged records were there once, none of 1,008 fresh counts was short, and `stratum verify` passed. A paused leader of the release before was not deposed in 15 s.

By the code, two nodes cannot both acknowledge: only one open file is at the lock's path at any moment, a node that has once found another there never leads by its own again, and that check follows each write. A standby that is paused
before its rename may put a rival's new file in place, which makes neither the leader, and they try again. Answers without a leader were checked only by their tests.

## Still open

If the bucket stops honouring conditional PUTs while a deposed leader's write is on its way, that write can overwrite its successor's: no acknowledged record is deleted, but the catalog may need `stratum recover`.

It is an outage, and neither a loss nor a wrong answer: `simulation::two_leaders` holds that the next leader serves each acknowledged record once, or refuses to lead and keeps every file.

**No node can prevent the overwrite while the ledger is SlateDB.**
1. SlateDB names each object of its log, and each manifest, by the next number. A successor fences its predecessor by creating the very object which that one would write next. So the two PUTs have one name.
2. The successor cannot wait for the other PUT. One that is delayed and one that was never sent look the same to it, since its sender may be dead, and nothing bounds the delay. It must go on in the second case, and so does in the first.
3. The sender's checks, of the lease and of the conditions, all come before it sends. After that only the bucket can refuse the PUT, and by assumption it does not.

So only a log whose objects are named by their writer would cure it, with a rule by which every reader picks the same writer. That is another ledger and another stored format, for a bucket that breaks its own contract at that moment. It has not been attempted.
