# N: A file's name gets the tag of the leader before

- **State:** fixed
- **Found by:** the simulation, in seed 378 of `the_invariants_hold_whatever_the_faults`, before any release had tags
- **Test:** `catalog::tests::names::a_name_has_the_tag_of_the_leader_that_applied_its_version`, and `Oracle::named` for every name in a simulation without copies of the store. The first and that seed were seen to fail without the fix.

## How it showed
In about one run of 2,000, a name had a version of one epoch and [the tag](RC2-a-second-sync-is-lost.md) of the one before. If its writer died, the upload was a stranger: it stayed until it expired, and `stratum recover` asked for `--keep-all`.

## Cause
A node names files by the version of its last commit, and the reply to a commit did not say which epoch wrote that. The node took the term of its last heartbeat, unless a call had failed or the leader's address had changed.
In seed 378 a leader lost its term and began another at the same address. A follower's last heartbeat, 0.8 s old, had version 8 of the old term. Its retried operation was applied as version 15 of the new one, with neither sign.

## Could it have deleted a file of another history?
Not in one history, where a wrong tag only keeps a file longer. With two it could, by reading the code; this was not reproduced. The old leader must have gone on to that version in another copy, as when a backup of a running store is restored at the same address.
A node that last heard of a version from before the backup could then give a file of the restored store a name that the original accounts for. Copied into the original, it would go after the grace.
That widened [a gap that is still open](N-file-names-lag-behind-commits.md#still-open): a file that is rightly named by a version which two histories share counts as the own of both. Two epochs also have the same tag once in 16 million.

## Fix
The reply to an applied operation has the epoch that wrote its version, and a node keeps the two together (`Contact::revision`). The conditions that guarded the guess are gone.

## Cost
The reply has a new field of about ten bytes, which earlier releases skip. Their own replies lack it, and their versions take any tag.
