# KA7: A masked log lacks `stratum.masked`

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `removal::masking::no_input_leaves_a_secret_anywhere` and `left_syslog::it_is_stored_as_it_would_have_been_at_once`; in `format`, `the_row_is_the_one_that_a_parser_would_have_made`

**What happened.** The mark was missing where only a later line of a stack trace was masked, and on syslog that a stopping node had left. An alert on it missed those senders.

**The cause.** A joined row had only its first line's attributes, and left syslog had nothing more to mask when it was stored.

**The fix.** A joined row unites the marks of its lines. The attribute is signed as one that a parser added, so comparisons with retries and tombstones do not see it. Left frames carry their mark.
