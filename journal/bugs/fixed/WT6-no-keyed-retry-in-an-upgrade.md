# WT6: No upgrade test demands a plain 200 for a keyed retry

- **State:** fixed
- **Test:** `operation::upgrading::a_rolling_upgrade_can_be_undone_until_the_level_is_raised_and_then_shuts_old_nodes_out`, `so_can_that_of_a_folder`

A review found that a script of [the last upgrade](../../testing-upgrade.md) had dropped that rule after two seeds failed on it.

The rolling upgrade's load now has two more senders. Their logs state no time, and each request is sent twice under a key. Every reply must be a plain 200, and every log be stored once. The tests need the last release in `STRATUM_OLD_BIN`.
