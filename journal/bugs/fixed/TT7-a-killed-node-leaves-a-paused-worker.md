# TT7: A killed node can leave an SQL worker paused for ever

- **State:** fixed
- **Test:** in `worker`, `pacing::tests::a_busy_worker_is_paused_while_small_queries_fill_the_cores_and_is_not_starved`, for the second half. Only the outside script shows the first, since a test would have to adopt every orphan of its process
- **Caused by a fix:** that of KN60

Found by independent testing. A node was killed while it held a worker with SIGSTOP. Under a supervisor in the same session, the worker stayed stopped, with its memory.

**Cause.** The kernel wakes a stopped process group only if that becomes an orphan, which it does not under such a parent.

**Fix.** On Linux a worker asks for SIGCONT at its parent's death. It then finds its socket closed, and ends. SIGKILL was turned down: the signal also comes when only the thread that started the worker ends.

**A second half.** The script then held in three of four runs. In the other the worker had 6 MB, so it was probably paused before it could ask. To ask between the fork and the exec would make the node fork where it now spawns. Instead a worker's first report says that it has asked, and the node pauses none before that.
