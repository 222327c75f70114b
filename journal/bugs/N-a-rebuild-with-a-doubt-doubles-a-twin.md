# N: A rebuild with a doubt doubles the twin of an older log

- **State:** open
- **Test:** `known_issue_a_rebuild_with_a_doubt_doubles_the_twin_of_an_older_log` in `stratum-catalog`

Found by seed 641 of `the_invariants_hold_whatever_the_accidents`, once other fixes had changed what each seed plays. The code of the rebuild is that of release 0.4.

A block of logs without uids is `a b c d c e`, whose two `c` are equal. Its last two logs were stored long ago. One try then uploaded `a b c d`, and was never committed. A later piece committed `c d`. A rebuild that meets the first upload sees that its `d` is a repeat, but keeps its `c`. It marks that file as doubtful, so `stratum recover` says that it may keep some records twice. The simulation excuses such a doubt only for a log from before the checkpoint's floor, and this one is that log's twin.

**Cause.** `HeldRows::held_of` takes it that the upload spent a stored copy on the `c` that it left out. The old file that has that copy is not among those that are compared, so the later piece's copy is spent in its place.

| a fix | why it was not made |
|---|---|
| Spend no copy from a file that was named later than the upload | A flush may look ids up after it has named its file, so names do not order the two |
| Spend none from a file that the upload evidently did not know, since it kept another of that file's rows | It holds only while no ids had expired or been lost. Where it is wrong it drops a log silently, which is worse than a double with a warning. It needs the model of recoveries first |

The seed is still played with the others, and only this one failure of it is expected. The judge is unchanged.
