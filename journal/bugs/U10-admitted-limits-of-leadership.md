# U10: Limits of leadership that the documents admit

- **State:** partly fixed
- **Test:** `simulation::sickness::two_nodes_that_cannot_reach_each_other_do_not_keep_taking_turns`; open: `catalog::tests::known_issue_no_node_takes_over_a_folder_from_a_paused_leader`, `simulation::sickness::known_issue_a_leader_that_dies_while_the_bucket_is_full_has_no_successor`, `simulation::sickness::known_issue_an_idle_node_that_has_lost_the_bucket_stays_ready`, `simulation::two_leaders::known_issue_two_leaders_can_write_while_the_bucket_ignores_conditions`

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
2. Not attempted yet. It needs a lease made of exclusively created files.
3. Not attempted yet. A node could read the catalog without leading, and answer queries for as long as the lease does not change.
4. Not attempted yet. One read a minute from each node would do.
5. No fix exists for the write: a PUT that is on its way cannot be recalled, and a bucket that ignores its condition applies it. `simulation::two_leaders` holds that no
   acknowledged record is then deleted.

## Cost

Of two nodes that cannot reach each other, one now takes no writes for five minutes at a time.

## Review

A second engineer read the change, and found nothing to add. No further case was run.

## Still open

On a folder, no node takes over from a leader that is paused: resume it or kill it. If the leader dies while the bucket is full, queries are refused until there is room. A node with no requests stays ready though it has lost the bucket, until its next request. If the bucket stops honouring conditional PUTs while a deposed leader's write is on its way, that write can overwrite its successor's: no acknowledged record is deleted, but the catalog may need `stratum recover`.
