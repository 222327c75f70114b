# NU4: One NaN turns masking off for the numbers, lists and maps beside it

- **State:** fixed
- **Test:** `go::collector::masking::random_values::no_card_number_stays_and_all_else_does`

Found by independent testing. Six of six such logs kept their card number.

**Cause.** The search went by the JSON of all attributes, or of the body. Go writes no JSON for a NaN, the error was silent, and "could not look" was read as "found nothing".

**Fix.** Each value is made a string by itself, which a NaN survives. If a list or a map then comes out empty, the copy is flattened first. A record without a card number is left as it was.

**Cost.** Flattening takes the square of the number of values, for records with a nested NaN only.

The test, which makes 3,000 logs of random values, failed on the old file and passes on the new. It was not run against this fault alone; the script that first showed the bug was, and holds now.
