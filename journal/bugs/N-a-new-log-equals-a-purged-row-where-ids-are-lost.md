# N: Where ids are lost, a new log that equals a purged row is left out

- **State:** open
- **Test:** none

Found by seed 12 of `simulation::seeds::no_recovery_undoes_a_purge`, while [lasting pairs](../lasting-pairs.md) were built: `acknowledged event 557, not stored`. The reply counted the log as left out.

**The seed passes now, but nothing was fixed.** Other changes have moved its story, and that event now arrives while no id is lost. Another seed may show it again.

**Cause,** from reading the code. Where ids are lost, a block or a run of logs that each have an equal row is left out, and a tombstone counts as a row. Both rules are older than lasting pairs.
The oracle accepts such a counted loss only if a data file still has the row (`has_line_like`).

**Turned down.** To let the oracle look at the rows of every purge made the seed pass. But that list also has purges that were never committed, and those whose tombstones are gone, which no node can see. So it would excuse losses for which there is no evidence. The oracle was not widened.

**What is left to decide.** A new `a` and a retry of `a` that was cut from a purged `a b` are the same bytes before the same tombstone. But ids would keep that lone log in both cases, and a tombstone has the hash of its block.
So the rule might be narrowed for a block of one log, if that can bring back no purged record that ids would have left out. That was not tried.
