# A restore revived sessions that were signed out

A backup has the sign-outs up to its last run, and sessions are sealed cookies that need no other state. So a session that was signed out later was valid again in the restored store, for up to its 12 hours. The manual said so, which ends no leak.

No list can be recovered, so a restore must end all sessions.

| option | why, or why not |
|---|---|
| Compare each session's start with the time of the restore | It rests on the nodes' clocks, which may be weeks off. One that is behind would lock everybody out |
| Give the restored store another key for its seals | The key comes from the cluster's secret, on which other things rest. A node that waits on the backup has derived it already |
| Have each run of a backup write a generation | It would also cover a node that only answers from a backup. But it misses backups of 0.3, and two restores of one backup would share their sessions |
| **A mark that the restore writes, which each later session names** | Chosen. It needs one PUT and no node's clock |

The mark lies among the sign-outs, and reads as one that expires in 2100. So nodes list it and backups keep it with no new code, and a node of 0.3 takes it for the sign-out of an id that nobody has. A node that had listed the sign-outs before the restore learns of it within 10 s, as of any sign-out. After a restore, a session that a node of 0.3 begins is refused by newer nodes.

The test signs in with a browser and a real provider, restores a backup, and signs in again.

