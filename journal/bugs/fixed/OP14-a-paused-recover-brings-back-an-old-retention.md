# OP14: A paused `recover` stops the store, and brings back an old retention

- **State:** fixed
- **Test:** `simulation::commands::no_write_of_a_recovery_harms_the_store_that_goes_on_meanwhile`

Found by independent testing. The command was paused before the copy of its commit, and nodes went on with the old catalog. That copy then landed, with a version above all of theirs, and the next recovery believed it.

A recovery now announces its version in the lease, by the lease's own conditional PUT, before it writes any file. So either it is deposed and writes nothing, or no node leads the old catalog again. The next recovery takes a higher version. The lease has a field of its own for this: in `version`, a second attempt would have taken it for a lost commit.

It adds up to a second. A recovery that fails after that point must be run again before nodes start. Nodes of 040acfe7 ignore the field.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
