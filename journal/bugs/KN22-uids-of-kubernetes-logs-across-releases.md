# KN22: A retry across releases doubles Kubernetes logs with uids

- **State:** partly fixed
- **Test:** `record_ids::former::tests::a_log_of_release_0_1_is_known_to_its_own_deployment_alone` in `stratum-dedup`; open: `known_issue_one_that_states_no_time_is_not_asked_about`

Found by independent testing of an upgrade. Release 0.1 hashed such a log with no service, and later ones with the inferred one.

**Fix.** To honour the old id would drop another deployment's log. So it is asked about and never stored. Where it is known, the log is sought among the stored rows, and left out only if one equals it (`dedup/src/record_ids/former.rs`).
The test was not run against the old code, nor was the case run again on a real node of 0.1.

**Cost.** Each such log is hashed and looked up twice.

**What is left.** A log that states no time is still doubled. Its row could be sought at the time of its receipt, as [TI1](TI1-a-retry-with-another-level.md)'s are. Nothing can mend a retry that reaches a node of 0.1.
