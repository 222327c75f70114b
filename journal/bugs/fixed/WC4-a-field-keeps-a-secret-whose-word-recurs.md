# WC4: A parsed field keeps a secret whose word recurs in its line

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `mask`, `a_field_loses_only_what_is_masked_where_it_is_written`, and `removal::masking::notations::every_input_loses_the_secrets_of_every_notation_and_nothing_else`

**What happened.** With `cvv=\d+`, the field `cvv` kept its value in 20 of 5,000 lines, whenever the digits were also the milliseconds or an amount.

**The cause.** A field was masked only if one of its words was gone from the whole line.

**The fix.** That of [WC1](WC1-masking-destroys-fields-that-share-a-word.md).
