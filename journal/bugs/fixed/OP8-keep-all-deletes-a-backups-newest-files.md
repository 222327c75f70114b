# OP8: `recover --keep-all` deletes the newest files of a backup

- **State:** fixed
- **Test:** `simulation::commands::the_files_of_an_unfinished_run_outlast_a_restore_and_can_be_salvaged`

Found by independent testing. A restore deleted what an unfinished run had copied, since those names would have made the catalog look old. That was the last copy of 2,000 records. A node's restore did the same.

Neither deletes them now. They are noted as *leftovers*: foreign files that a plain recovery names and passes over, and that `--keep-all` takes in by its usual comparison, also after a node has run. They stay until their rows must have expired. A purge of their tenant deletes them, since the store has acknowledged none of their records and the purge could otherwise never be erased.

The test passes. It was not seen to fail without the fix. The script that first showed the bug is broken on 040acfe7, and now holds.
