# N: A deposed leader's copy of a commit outlasts the true one

- **State:** fixed
- **Test:** `simulation::scenarios::a_deposed_leaders_copy_of_a_commit_is_never_the_only_one_left`

## How it showed

It came with the fix of L09, and was found by reading it. A deposed leader and its successor had each proposed one version, so `commits/` held two copies of it. In the simulation, the next leader then deleted the true one.
Had the catalog been lost before the next version, `stratum recover` would have put the deposed leader's retention in force.

## Cause

A new leader kept the copy that sorted last, and the two differ only in a random epoch.

## Fix

Unless the last copy is by the leader that wrote the catalog's last version, a new leader first writes a version of its own.

## Cost

One more write in such a takeover.

## Review

Another engineer read the change, and found no fault. The new leader writes its version before it starts the chores that delete copies. No further case was run.
