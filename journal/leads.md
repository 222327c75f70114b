# Leads

What testers and reviewers saw or suspected after c796b1d, and what nobody has yet reproduced with a test or ruled out. Those that could lose data or answer wrongly come first.

**Seen, with no test**
- `stddev` in a sliding window takes about eight times as long.
- JSON members, and two distinct counts in one query, take 2 to 4 times as long as on c796b1d. `DISTINCT … LIMIT` reads every row.

**From reading**
- Not tried: upgrades from 62a37f9 and 646a48f, and JDBC.
