# TT7: A killed node can leave an SQL worker paused for ever

- **State:** partly fixed
- **Test:** none; the outside script shows it
- **Caused by a fix:** that of KN60

Found by independent testing. A node was killed while it held a worker with SIGSTOP. Under a supervisor in the same session, the worker stayed stopped, with its memory.

**Cause.** The kernel wakes a stopped process group only if that becomes an orphan, which it does not under such a parent.

**Fix.** On Linux a worker asks for SIGCONT at its parent's death. It then finds its socket closed, and ends. SIGKILL was turned down: the signal also comes when only the thread that started the worker ends.

**What is left.** The script held in three of four runs. In the other the worker had 6 MB, so it was probably paused before it could ask. To ask between the fork and the exec would close that, but makes the node fork where it now spawns.
