# WD11: A manifest from before the upgrade changes the secret of masking unnoticed

- **State:** fixed, from feature level 4 on
- **Test:** `removal::masking::masking_outlasts_a_paused_node_a_new_leader_a_recovery_and_a_restore`, end to end, with another secret than the store's

Found by independent testing. A recovery asked for the manifest, and got that of a backup of format 6, from before a change of the cluster's secret. It exited with 0 and said that the masking was kept. A retry then doubled logs and undid a purge.

**Cause.** Such a manifest derives the secret of masking from the cluster's. The cure is that of [WD5](WD5-a-second-recovery-is-silent-about-the-secret.md): the recovery now refuses, or warns under `--keep-all`.
