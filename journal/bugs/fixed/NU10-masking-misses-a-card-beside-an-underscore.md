# NU10: Masking misses a card number beside an underscore

- **State:** fixed
- **Test:** `go::collector::masking::random_values::no_card_number_stays_and_all_else_does`

Found by independent testing. `receipt_4111111111111111.pdf` was stored whole.

**Cause.** `\b` takes `_` for part of a word.

**Fix.** Explicit classes on both sides. RE2 has no look-around, so a match uses up the sign that the next number needs, and the pattern is applied twice.

The test, which makes 3,000 logs of random values, failed on the old file and passes on the new. It was not run against this fault alone; the script that first showed the bug was, and holds now.
