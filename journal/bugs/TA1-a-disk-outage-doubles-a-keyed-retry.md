# TA1: An outage of the disk doubles a keyed retry

- **State:** same as TC7
- **Test:** `system::id_segments::tests::an_error_of_a_disk_that_cannot_be_written_says_nothing_of_a_file`

Found by independent testing, with lines under a key and an outage of 28 s. See [TC7](TC7-a-disk-outage-doubles-retries.md).
