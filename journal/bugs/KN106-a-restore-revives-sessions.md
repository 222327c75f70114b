# KN106: A restore revives sessions that were signed out

- **State:** open
- **Test:** none

A backup lacks the sign-outs that came after it, so those sessions are valid in the restored store until they expire.
A fix was written, in which a restore leaves a mark and sessions from before it are refused. It is not in: its one further write takes the simulation's seed 0 to [KN103](KN103-a-frozen-restore-harms-the-store.md).
