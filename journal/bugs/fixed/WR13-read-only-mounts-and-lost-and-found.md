# WR13: A read-only mount never finds the leader, and `lost+found` stops every start

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `a_folders_listing_enters_only_what_stratum_could_have_made`. It was seen to fail with the fix switched off. A read-only mount needs root, and has no test here.

## How it showed
A node with the `catalog` role on a read-only mount never called the leader. An unreadable `data/lost+found`, or a link from `data/data` to `data/`, kept every node from leading, with an error that named no path.

## Cause
The attempt to take the lock failed before its holder was read. Listings entered every folder.

## Fix
A node that may not write the lock says so once, and follows its holder. Listings enter only folders that Stratum could have made, and their errors name the path.

## Cost
None.
