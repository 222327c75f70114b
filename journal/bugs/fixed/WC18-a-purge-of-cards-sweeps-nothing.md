# WC18: A purge of all cards leaves them in alerts

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `search`, `any_card_number_is_a_value_of_the_term_for_them`

**What happened.** `stratum purge stratum.has:card` said "erased", while a finished alert and an old revision kept the number.

**The cause.** The term counted as no value, so the sweep sought nothing.

**The fix.** A text quotes the term if it has a card number.
