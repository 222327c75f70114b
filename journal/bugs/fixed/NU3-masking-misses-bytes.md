# NU3: Masking misses text that is sent as bytes

- **State:** fixed
- **Test:** `go::collector::masking::random_values::no_card_number_stays_and_all_else_does`

Found by independent testing. A raw request that was logged as bytes passed the Collector, and a node stored it as text with the card number.

**Cause.** The Collector skips bytes, or sees their base64.

**Fix.** A body of bytes is decoded and masked. Any other bytes are base64 in the copy of [NU1](NU1-masking-misses-a-card-after-an-escape.md). Those whose base64 could hold twelve digits in a row are joined, decoded and searched with the same pattern. If that finds a number, each of them becomes `[card]`.

**Turned down.** Decoding each value in its place needs a converter of one argument, and `Decode` takes two. Going by the base64 alone would destroy every value that has a Unix time.

**Cost.** The rest of such a value is lost with the number. Strings that are the base64 of a card number are replaced too.

The test, which makes 3,000 logs of random values, failed on the old file and passes on the new. It was not run against this fault alone; the script that first showed the bug was, and holds now.
