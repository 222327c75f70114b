# N: A folder's leader loses the lead to a newcomer when its lock is deleted

- **State:** fixed
- **Found by:** CI, in which `accidents::folder::without_the_cluster_folder_there_is_still_one_leader` failed once
- **Test:** that one, and in `election::lock::tests`, `a_leader_whose_file_is_deleted_is_the_one_that_leads_next`, which was seen to fail with the fix switched off, and the two beside it

## How it showed

`cluster/` was moved away under a running node, and a second node was started. The second became the leader in 1 of 100 runs, and in 4 of 40 on one core beside busy loops and a busy disk. There were never two leaders, and nothing was lost.

## Cause

A leader whose lock file is gone ends its term, since it cannot tell that from being deposed. It freed its lock on the folder too, closed its ledger, and only then stood again. A node that looked in between found the lead free. A slow disk widened that gap.

## Fix

A leader whose file is lost, and names no other node, keeps the folder's lock until its next look (`election/lock.rs`). It then takes the lead again, or frees the lock if it does not stand. If it is paused meanwhile, it is replaced after a challenge as before.

## Cost

None.

## The test

It also took two things for granted that no system can give on a busy machine: that the leader answers a status call within a second, and that it never stalls for the 2 s after which it is rightly replaced.
It now waits until *both* nodes name one leader. That must be the first, and the second must never have led, unless its log says that it took over from a paused node. Its write is retried, at the second node alone.

A second engineer read that change, and tightened it in two ways. The log is read only after the write, whose ack takes a new term, so the check cannot pass before the race has been run.
And the second node's word excuses it only if 2 s have passed by the test's own clock, so a node that deposes a leader at once fails, as it did before.
The retry of the write is the one thing that stays looser: a 503 between two terms breaks no promise, and the census still finds each record once.
No way to fail by chance was found. A lost file ends a term without the rest that follows a failure, a node logs that it takes over before it leads, and every other look is repeated until it holds. The test passed 60 of 60 runs at a load average of 45.

## Review

A second engineer deleted the lock or `cluster/` 60 times under three nodes, also with the leader then paused, killed or stopped, and under load beside nodes of 08b98cd. No record was lost or doubled, and a leader that was left alone kept the lead.
