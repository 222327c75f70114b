# XC8: `stratum retention` undoes a change that was made while it asked

- **State:** fixed
- **Test:** `retention::a_change_that_is_made_while_the_command_asks_is_not_undone`

Found by independent testing. It asked about going from 30 days to 20. Someone else set 400, and "y" set 20.

**Cause.** It took a preview, and with that `replaces`, only if it was given rules.

**Fix.** Whenever it asks a node's operator, it shows the preview and sends `replaces`. With `--store` it reads the retention again after the answer.
