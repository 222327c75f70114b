# ID8: A late retry of logs with uids is doubled if its service is inferred

- **State:** fixed
- **Test:** `tests::late_retries::a_uid_is_unique_within_the_service_that_kubernetes_gives` in `stratum-ingest`

Found by independent testing. Logs with uids were stored with `service.name: cart`, and came again after the window with only `k8s.deployment.name: cart`. They were stored twice.

One flag decided both whether a record's own id may expire and whether its row is sought. Now every log with a uid and a time is sought, and its id expires only if it also states its service. A backlog of such logs therefore reads stored rows.
The outside script was broken before, and holds now. The test's new case was not run against the old code.
