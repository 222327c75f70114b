# WC12: A type such as `List<Card>` masks the rest of its log

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `mask`, `what_is_never_closed_ends_with_its_line_or_its_string`

**What happened.** `Optional<CreditCard>` cost a log its fields, its trace and 30 stack frames. `token: {` in a message cost a JSON line its other members.

**The cause.** Whatever was not closed ran to the end of the text.

**The fix.** It ends with its string or before a stack frame ([at first with its line](XE5-a-cut-value-of-several-lines-is-stored.md)), and within a word it opens nothing. Searches that fail have a budget, beyond which the rest is masked, so the time stays linear.
