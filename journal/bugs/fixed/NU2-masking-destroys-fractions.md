# NU2: Masking destroys a third of ordinary fractions

- **State:** fixed
- **Test:** `go::collector::masking::random_values::no_card_number_stays_and_all_else_does`

Found by independent testing. The double 1/3 was stored as `0.[card]`, so `seconds>0.25` counted 456 of 773 logs.

**Cause.** `\b` matches after a decimal point, and a double mostly has 16 digits there.

**Fix.** Digits after a point are left if a number of its own comes before that point. `v1.4111…`, `no.4111…` and a grouped number after any point are still masked.

**Turned down.** A Luhn check would spare only nine fractions in ten, and OTTL cannot apply one to each match.

**Cost.** A card number that is written as the decimals of a number, as in `item 1.4111111111111111`, is no longer masked. The bytes are the same as a fraction's.

The test, which makes 3,000 logs of random values, failed on the old file and passes on the new. It was not run against this fault alone; the script that first showed the bug was, and holds now.
