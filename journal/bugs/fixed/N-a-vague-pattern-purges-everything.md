# A purge by a pattern that nearly every text matches removes everything

- **State:** fixed
- **Test:** `vagueness::tests::what_most_lines_match_is_vague`, `removal::tests::a_search_for_a_variable_is_refused_just_if_that_is_unset`

Independent testing noted that `/.{2,}/` and `user.id:/^\d*$/` were accepted, as an unset variable leaves them.

**Cause.** Two probes looked for known shapes: a pattern that matches the empty text, and one that matches `a`, `Z` and `7`. Each new shape would have needed another.

**Fix.** A pattern must now show that it says something (`search/src/vagueness.rs`). Its chance of matching at a given place of a typical log is worked out from its syntax tree, and may be at most 1%. That refuses any one letter, two digits and `\w{8}`, and takes `\d{16}` and `\S+@\S+`. A list of whole values or words, such as `/^(1|2)$/`, is always taken. Rules take no patterns at all.

**Turned down.** To demand a literal character would refuse the usual pattern of a card number. To refuse a purge that takes every record in its range would refuse a service whose every log has the secret, and one empty log would defeat it.

**Limits.** What is left of `/user=$V/` or `user.id:$V*` says something, and may be meant. Only a dry run shows that.

The tests were not run without the fix.
