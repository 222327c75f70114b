# TC2: A bad sector under `catalog/` stops nodes, and `recover` too

- **State:** fixed
- **Test:** `folder_sectors::tests::only_what_a_working_disk_keeps_failing_to_read_is_damage`

Found by independent testing. [The rule for bad sectors](N-a-bad-sector-passes-for-an-outage.md) was applied only to the objects that the catalog lists. A folder now applies it to every other object that it reads, so checksums find the damage. It adds no system call to a small read.

The test is of the rule, and is not new: the fault takes a preloaded library. `cluster/leader.lock` is not read through the store, so a bad sector there must still be mended by deleting it.

The test passes. It was not seen to fail without the fix.
The script that first showed the bug now holds.
