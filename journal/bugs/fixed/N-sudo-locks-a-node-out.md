# N: After `sudo stratum retention` on a folder, its node cannot lead

- **State:** fixed
- **Found by:** a tester of 831e09a. c796b1d does not have it
- **Test:** `folder_owner::tests::what_root_makes_in_a_users_directory_is_that_users`, which needs root

## How it showed
A node ran as a user of its own. It was stopped, `stratum retention` or `stratum recover` was run as root, and it was started. Every write and query then got a 503.

## Cause
Whoever takes the lead puts a new lock file in place of the old, so root came to own it. A recovery also left the new catalog's directories to root.

## Fix
A file or a directory that root makes in a store's folder is given to the owner of the directory that it is in (`store/src/folder_owner.rs`).

## Review
A second engineer ran `retention`, `verify --repair` and three kinds of recovery as root. None left anything of root's in a user's folder. [A group's folder](N-sudo-locks-a-group-out.md) was missed.
