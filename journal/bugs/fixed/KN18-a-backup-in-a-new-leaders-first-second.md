# KN18: A backup in a new leader's first second lacks the last request of a partly restored store

- **State:** fixed
- **Test:** `accidents::backups::a_backup_has_the_last_request_that_a_new_leader_is_yet_to_adopt`

It was known from reading, as the cost of [an earlier fix](N-a-backup-of-a-partly-restored-store.md). A run took a new version for proof that the leader had decided everything, but a leader adopts uploads a second later.

The run now also adopts the undecided uploads from before the store's last start (`Undecided::since_start`). That costs one more listing in the quarter of an hour after a start.

The test holds that second open, with a leader that writes versions and adopts nothing. With the command of 040acfe7 it finds 10 records of 11.
