# TA5: In a folder, a leader that cannot write or be reached is never replaced

- **State:** fixed
- **Test:** `accidents::folder::a_leader_that_no_node_can_reach_is_replaced`, `accidents::failing_disk::a_leader_that_cannot_write_is_replaced_by_a_node_that_can`

Found by independent testing. Writes were refused for as long as such a leader ran, though a standby was sound.

## Cause
In a folder, only a leader that ignored a challenge was deposed, and these two answer it. The ways in which a bucket's leader is replaced were switched off for folders.

## Fix
Those exceptions are gone. A standby that cannot reach the leader complains, and a leader that hears from nobody resigns. A standby that can write, while the leader has said for 10 s that it cannot, puts its own lock file in place. The lock has always allowed that at any moment.

Both tests were seen to fail without the fix.

`a_folders_leader_that_runs_keeps_the_lead` demanded the fault: its leader is unreachable, and had to stay. It is there to show that a challenge does not depose a leader that runs. So its rival is now a command, which challenges and never complains.

## Cost
Two nodes of a folder that cannot reach each other take turns every five minutes, as in a bucket. A leader of 0.2 hears no complaints.
