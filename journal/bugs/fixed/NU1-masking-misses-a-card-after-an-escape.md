# NU1: Masking misses a card number after a tag or a line break within a list or a map

- **State:** fixed
- **Test:** `go::collector::masking::random_values::no_card_number_stays_and_all_else_does`

Found by independent testing. `{"body":"<pan>4111111111111111</pan>"}` was stored whole, though the same text outside a map was masked.

**Cause.** The Collector replaces only in the strings at the top of a map, so nested values were searched in their JSON. There `>`, a tab and a line break are escapes that end in a letter, and `\b` did not match. The search and the replacement also used two different encoders.

**Fix.** The pattern names what may come before a number, escapes included, and stands once in the file. There is no separate search: a copy is made into strings and masked, and is used if that changed it. So the two cannot disagree.

**Turned down.** OTTL's lambdas are alpha, need feature gates, and cannot recurse. A processor of our own would mean that users could not run the stock Collector.

**Cost.** About 30 statements, where there were 6, for attributes or a body with a long run of digits. Others are passed over after one search.

The test, which makes 3,000 logs of random values, failed on the old file and passes on the new. It was not run against this fault alone; the script that first showed the bug was, and holds now.
