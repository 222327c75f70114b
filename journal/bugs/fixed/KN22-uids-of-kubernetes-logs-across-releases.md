# KN22: A retry across releases doubles Kubernetes logs with uids

- **State:** fixed
- **Test:** `record_ids::former::tests::a_log_of_release_0_1_is_known_to_its_own_deployment_alone` and `one_that_states_no_time_is_sought_at_that_of_its_receipt`, in `stratum-dedup`

Found by independent testing of an upgrade. Release 0.1 hashed such a log with no service, and later ones with the inferred one.

**Fix.** To honour the old id would drop another deployment's log. So it is asked about and never stored. Where it is known, the log is sought among the stored rows, and left out only if one equals it (`dedup/src/record_ids/former.rs`).
A log that states no time is sought at the time of that id's receipt. Its test failed as a known issue before that. The other was not run against the old code.

**Cost.** Each such log is hashed and looked up twice.

**Limits.** Nothing can mend a retry that reaches a node of 0.1. The search misses a log without a time if a recovery by an earlier release has widened its receipt, or for the second of two equal ones in a block. Those are doubled once.

Logs without a time that a real node of 0.1 had stored were then left out, and another deployment's were kept.
