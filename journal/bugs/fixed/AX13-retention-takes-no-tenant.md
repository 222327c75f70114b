# AX13: `stratum retention` cannot name a tenant

- **State:** fixed
- **Test:** `removal::rules::a_change_does_not_undo_another_in_silence`

Independent testing signed in as an admin whose first tenant was another, and was refused. The command made its own connection, without the flag that the others share. It now takes `--tenant` and `STRATUM_TENANT`.

The test shows only that the flag is taken. The outside script, which signs in, failed before and holds now.
