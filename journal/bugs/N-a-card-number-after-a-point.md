# N: Masking misses a card number after a number and a point

- **State:** undecidable, and read as a double
- **Test:** `go::collector::masking::random_values::decimals_that_no_double_has_are_masked`, `a_card_number_that_could_be_a_doubles_decimals_is_read_as_those`
- **Caused by a fix:** NU2

Found by a review of changed promises. `2027.4111111111111111` was stored as it came.

**Fix.** A double has at most 17 digits, so anything longer is masked again. That includes exact decimals such as `12.3333333333333333`, as in 0.2.

**No fix exists for the rest.** `1.4111111111111111` is both an item with its card and the double 127/90. To mask it destroys [a third of all doubles](fixed/NU2-masking-destroys-fractions.md), and a check digit would still destroy a tenth of those.

The first test fails with the former settings.
