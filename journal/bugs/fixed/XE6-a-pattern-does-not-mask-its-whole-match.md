# XE6: A pattern does not mask its whole match in JSON

- **State:** fixed, and never released
- **Found by:** independent testing
- **Caused by:** the fix of WC3. 2d182926 did not have it
- **Test:** in `mask`, `a_pattern_that_is_not_ended_by_a_space_masks_its_whole_match_in_json`

**What happened.** `secret.*` left the value in `{"kind":"secret","value":"abc"}`.

**The cause.** Any match within a member cancelled the wide match that met it.

**The fix.** The pattern is tried again with spaces around the members. If it still reaches beyond one, it is meant to, and its whole match is masked. Only patterns such as `token=\S+` end with their strings.

**What it costs.** One more search of a JSON text that has a match. `secret.*` takes the later fields of a line on every input, where 2d182926 did so only on those that kept the line.
