# WR11: Two mounts that share no locks make two leaders

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `whoever_takes_a_lock_that_seems_free_puts_a_new_file_in_its_place`, `a_leader_gives_way_to_a_rival_whose_lock_it_cannot_see_until_that_falls_silent`. It was seen to fail with the fix switched off.

## How it showed
A second node reached a folder through FUSE, and took the lead. The first went on answering, without the second's records and not stale.

## Cause
A node took the lock file as it was if `flock` succeeded, and the leader looked only for another file in its place.

## Fix
Every taker renames a new file into place, which the leader sees before its next answer. It also gives way if the file names another node. A node that is deposed by a rival whose lock it cannot see
trusts locks no more, and takes over only once a challenge has been ignored.

## Cost
Across such mounts a node that starts takes the lead, and a later takeover lasts 2 s.

## Limits
A mount that caches attributes, or numbers files by name, shows the change late: by its cache's lifetime, or half a second.

## Review
A second engineer killed and paused the leader of three loaded nodes 20 times, with one node behind FUSE. No fresh answer was short, and every record was stored once.
