# N: An upload of an older node under a new leader passes for another history's

- **State:** fixed
- **Found by:** a tester of 79a50df0, on real processes
- **Test:** `provenance::tests::a_file_is_accounted_for_only_by_the_epoch_that_wrote_its_version`. It tests the rule alone. The case that showed the bug fails on 79a50df0.
  For the second case, `catalog::tests::upgrade::a_leader_writes_at_once_that_an_old_nodes_files_need_no_tag`, which was seen to fail without the fix

## How it showed
In a rolling upgrade, an ingester of c796b1d was killed between upload and commit. Its file stayed past the grace, `stratum recover` refused, and `--keep-all` doubled the retry. A backup from that time doubled logs without an identity.

## Cause
Every epoch of a new leader demanded [a tag](RC2-a-second-sync-is-lost.md), which older nodes do not give.

## Fix
A node says whether it tags its files. While one that does not is following, the epoch records that its versions need no tag, up to 1,000 ahead.

## Cost
Files of a copy that bear those versions go after the grace, as they did in format 3.

## At a change of leader
A tester of 08b98cda found it again, in four of six stores whose new leader was killed before its next write. The record was durable only with that write, and did not cover the version before the epoch's first.
It now covers that. If the ledger lacks it, the leader writes a version at once, and holds the old node's call until that is durable (`leader/epochs.rs`).
It holds it for at most half a second, since the node would take a longer silence for its death. So the case needs a write that is slower than that, and a leader that dies in it.

## Review
A second engineer read the change for a new leader, and ran its case again on real nodes. It held.
