# NU11: Masking a number leaves JSON that cannot be read

- **State:** fixed
- **Test:** `go::collector::masking::random_values::no_card_number_stays_and_all_else_does`

Found by independent testing. A map became `{"card":[card],"state":"declined"}`, so no search found it by its other members.

**Cause.** The replacement was made in the JSON's text, without quotes.

**Fix.** Numbers of a card's shape outside the JSON's strings are quoted before they are masked. A string that is itself JSON had the same fault, and gets its quotes afterwards. A bare list of numbers in the middle of a text still gets none, since that cannot be told from `paid by A, B, C`.

The test, which makes 3,000 logs of random values, failed on the old file and passes on the new. It was not run against this fault alone; the script that first showed the bug was, and holds now.
