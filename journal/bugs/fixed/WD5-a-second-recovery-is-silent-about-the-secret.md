# WD5: A second recovery says nothing of the lost secret of masking

- **State:** fixed, from feature level 4 on
- **Test:** `removal::masking::masking_outlasts_a_paused_node_a_new_leader_a_recovery_and_a_restore`, end to end

Found by independent testing. With both copies of the manifest lost, `stratum recover --keep-all` was killed after it had written a new one. The next run exited with 0, and no run ever warned. A retry then doubled logs and undid a purge.

**Cause.** The loss was known only by the manifest's absence. Nothing said which secret had sealed the ids.

**Fix.** Once any tenant has masked, the leader keeps a checksum of its secret in the write rules, which every commit's copy and checkpoint has. A recovery treats another secret as a missing one, and keeps the old checksum, so each run warns until a node has led. It costs ten bytes of the head.
