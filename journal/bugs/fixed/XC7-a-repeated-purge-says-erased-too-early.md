# XC7: A repeated `stratum purge --wait erased` says "erased" too early

- **State:** fixed
- **Test:** `removal::sweeps::a_repeated_command_says_erased_only_once_the_first_purge_is`

Found by independent testing, by the manual's own steps: purge, edit the saved search that it names, and purge again.

**Cause.** The leader makes a purge without rows wait for the earlier ones. But the command sent none if its dry run found no row, and had a special case that said "They are erased".

**Fix.** It always sends one, and the special case is gone.
