# Leads

What testers and reviewers saw or suspected after c796b1d, and what nobody has yet reproduced with a test or ruled out. Those that could lose data or answer wrongly come first.

**Seen, with no test**
- `stratum ingest` loses lines of the replicas `worker.log` and `worker.2.log` once they are rotated, and warns. It doubled one line without a date, once, under `copytruncate` across an upgrade. These were seen on 831e09a, and may be gone.
- `stratum ingest` gives a lone late line in another layout a borrowed time. It stores an encrypted file that has a header of text, with exit 5. On 831e09a it lost the level of JSON within Docker's JSON, read Python's `"level": 40` as WARN, and made a service for each day of `20270103-app.log`.
- `recover --keep-all` doubled about 300 rows, with exit 3, in one random history of repeated losses and returns. Probably merges shared a lost input.
- `stddev` in a sliding window takes about eight times as long.
- JSON members, and two distinct counts in one query, take 2 to 4 times as long as on c796b1d. `DISTINCT … LIMIT` reads every row.

**From reading**
- A backup on top of the last one has two identities once a recovery has lost `cluster/` and `catalog/`. It is refused until its `catalog/` is moved away, and then had every record once.
- Not tried: upgrades from 62a37f9 and 646a48f, and JDBC.
