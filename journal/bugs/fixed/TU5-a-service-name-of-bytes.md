# TU5: Under a rule, logs that 0.1 stored with a service name of bytes are doubled, or return from a purge

- **State:** fixed
- **Test:** `a_row_whose_service_came_as_bytes_is_also_sought_under_their_base64` in `stratum-ingest`. Only an outside script runs release 0.1
- **Caused by a fix:** TI1

Found by independent testing. Release 0.1 stored 20 INFO logs with uids and times, whose `service.name` was a `bytesValue`, and ten were purged. Under `level:debug=1h` the unchanged request doubled ten and brought ten back.

**Cause.** [TI1](TI1-a-retry-with-another-level.md)'s fix stores such a log again if its row is not found. It was sought under the name as text, and 0.1 had stored it under the base64 ([KN45](../KN45-old-rows-keep-their-reading.md)).

**Fix.** A row is sought under both, as one whose service Kubernetes names already was.

The outside script failed before and holds now. The new test was not run against the old code.
