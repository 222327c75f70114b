# TC7: An outage of the disk counts as lost ids

- **State:** open
- **Test:** `system::id_segments::tests::an_error_of_a_disk_that_cannot_be_written_says_nothing_of_a_file`

Found by independent testing. A folder's disk gave `EIO` to everything for 22 s, and retries that came meanwhile were stored twice.

Ids count as lost after 20 s of errors while the bucket answers other reads. The other read was of an absent name, which the kernel answers from its cache. Now an error of a disk is a file's own only if another file can be written and synced, as for data files.
My first change took every `EIO` for an outage, but a bad sector in a flushed file would then have stopped all writes for good.

**That fix does nothing in the merged build.** The outside script held beside the fix alone. Independent testing then ran it on the merge, where it doubled rows again, as did TA1's in 4 of 5 runs.
`is_outage_of_disk` looks for an `io::Error` among an error's sources, and `read_control_object`, of a4bb18ea, turns that into a string. The test builds its own error, so it passes, and it was never seen to fail.

What is left to try: the cure of [TH4](TH4-read-errors-double-a-keyed-retry.md), an `io::Error` as the source in `read_control_object`, and a test through a real folder store.
