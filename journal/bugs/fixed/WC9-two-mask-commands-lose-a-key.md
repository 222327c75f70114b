# WC9: Two `stratum mask` commands at once lose a confirmed key

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `removal::masking::commands_that_add_keys_at_once_lose_none`; in `catalog`, `of_changes_that_replace_the_same_masking_one_is_applied`

**What happened.** Both said that their key was masked, and one key's values were stored in the clear in 10 of 10 rounds.

**The cause.** The command read the setting and replaced all of it.

**The fix.** The route takes `replaces`, and the command tries again whenever the setting has changed under it. No new kind of operation was needed: the leader already refuses a change whose id is older than the last change of the rules. So a node draws the id first, and then compares. The leader now also counts changes within the same batch.

**What it costs.** Under a leader of 2d182926, two changes within one batch can still both be applied. A node of that release refuses the new command's `replaces`.
