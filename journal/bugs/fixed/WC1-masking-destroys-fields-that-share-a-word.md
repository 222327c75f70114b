# WC1: Masking destroys fields that share a word with a secret

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `mask`, `a_field_loses_only_what_is_masked_where_it_is_written`, and `removal::masking::notations::every_input_loses_the_secrets_of_every_notation_and_nothing_else`

**What happened.** Of 500 payments, 45 lost their amount, 42 their status and 167 their merchant, because those equalled a word of a masked address or cvv.

**The cause.** A field was taken to come from a line if all its words were in that line. That is a guess about where it came from.

**The fix.** A field loses the bytes that are marked where it is written, and `logparse::places` says where that is. See [the rules of masking](../../masking-rules.md).

**What it costs.** A secret of under eight bytes that a sender has copied to an attribute of another name is kept. Nothing can tell it from a status.
