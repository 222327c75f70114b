# KN18: A backup in a new leader's first second lacks the last request of a partly restored store

- **State:** partly fixed
- **Test:** none

It was known from reading, as the cost of [an earlier fix](N-a-backup-of-a-partly-restored-store.md). A run took a new version for proof that the leader had decided everything, but a leader adopts uploads a second later.

The run now also adopts the undecided uploads from before the store's last start (`Undecided::since_start`). That costs one more listing in the quarter of an hour after a start. The window was never reproduced, so no test shows the fix; the existing tests of backups pass with it.
