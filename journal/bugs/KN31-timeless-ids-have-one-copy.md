# KN31: Retries of logs without a time are doubled if ids are lost

- **State:** open
- **Test:** none

[The journal](../registrars.md#what-it-costs) has it as a cost. For up to 30 s a large commit's ids are only in its file, and no row can stand in for those of logs without a time.
Those ids alone could be logged with the commit as well, in a new field. That has not been built.

If both copies of a segment are lost, `stratum recover` restores the ids of uids from the rows, and a leader does not. So `so_they_are_as_soon_as_both_copies_of_their_ids_are_gone` still expects ten doubles.

**A draft for the first case, never compiled or run:**

- Where a commit leaves its ids to its file, it keeps those that state no time in a new optional field, `timeless_ids`. The leader's log of ids carries them as it does a small commit's.
- The test, among the simulation's `registrars`, commits a timeless request id, damages the file, and restarts all three nodes. A second commit of that id must be `AlreadyStored`.
