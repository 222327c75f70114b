# TC7: An outage of the disk counts as lost ids

- **State:** fixed
- **Test:** `system::id_segments::tests::an_error_of_a_disk_that_cannot_be_written_says_nothing_of_a_file`

Found by independent testing. A folder's disk gave `EIO` to everything for 22 s, and retries that came meanwhile were stored twice.

Ids count as lost after 20 s of errors while the bucket answers other reads. The other read was of an absent name, which the kernel answers from its cache. Now an error of a disk is a file's own only if another file can be written and synced, as for data files.
My first change took every `EIO` for an outage, but a bad sector in a flushed file would then have stopped all writes for good.

The outside script was broken before, and holds now. The test is of the new function, and so was not seen to fail.
