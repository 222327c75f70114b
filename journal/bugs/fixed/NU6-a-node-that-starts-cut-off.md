# NU6: A node that starts cut off from the leader raises no alert

- **State:** fixed
- **Test:** `operation::alerts::a_node_that_never_hears_a_leader_raises_an_alert`

Found by independent testing. `stratum_snapshot_age_seconds` was absent until a leader had been heard. It now counts from the start, also while the node cannot reach its bucket.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
