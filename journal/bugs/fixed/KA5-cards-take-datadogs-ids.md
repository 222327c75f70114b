# KA5: Masking of cards takes one in 30 of Datadog's ids

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** in `mask`, `datadogs_ids_are_no_cards`

**What happened.** Such a log lost its link to its trace for good.

**The cause.** A decimal id of 64 bits often has a card's length and prefix, and the doubt was settled for the card.

**The fix.** The value of `dd.trace_id` or `dd.span_id` is no card, for masking and for `stratum.has:card`.

**What it costs.** A card that is sent as such an id is stored.
