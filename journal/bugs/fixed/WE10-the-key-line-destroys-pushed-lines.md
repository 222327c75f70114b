# WE10: The key `line` destroys every pushed JSON line

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `removal::masking::notations::every_input_loses_the_secrets_of_every_notation_and_nothing_else`

**What happened.** After `--field line`, each JSON line from Loki's route was `***` in LogQL. `--field keys` hid all metadata.

**The cause.** The node's own attributes were taken for the sender's.

**The fix.** No key or pattern matches their names. `stratum.pushed_line` is masked as a line, and `stratum.pushed_keys` lists the masked names.
