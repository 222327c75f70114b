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


## A node that only answers from a backup

It took any session of the store, and knew the sign-outs only up to the backup's last run.

| option | why, or why not |
|---|---|
| Refuse the sessions from before its start | One that begins at the store afterwards, and is signed out there, still passes |
| Mark a session as a backup's | The next run deletes a sign-out that the store lacks, so a restart or a second node would revive the session. With read-only credentials nobody could sign out |
| **A session names the process at which it began** | Chosen. That process alone takes it, so its own memory is the whole list of sign-outs |

The price is a sign-in after each restart, and that a balancer must keep a person on one such node. A store's node of 0.3 ignores the mark, and takes such a session.
