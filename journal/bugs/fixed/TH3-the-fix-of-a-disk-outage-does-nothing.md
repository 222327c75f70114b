# TH3: The fix of TC7 does nothing in the merged build

- **State:** same as TC7
- **Test:** `accidents::failing_disk::a_retry_waits_for_a_disk_that_fails_altogether`

Found by independent testing. See [TC7](TC7-a-disk-outage-doubles-retries.md).
