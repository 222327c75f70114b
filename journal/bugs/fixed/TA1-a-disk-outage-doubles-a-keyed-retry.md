# TA1: An outage of the disk doubles a keyed retry

- **State:** same as TC7
- **Test:** `accidents::failing_disk::a_retry_waits_for_a_disk_that_fails_altogether`

Found by independent testing, with lines under a key and an outage of 28 s. See [TC7](TC7-a-disk-outage-doubles-retries.md).
