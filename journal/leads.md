# Leads

What testers and reviewers saw or suspected after c796b1d, and what nobody has yet reproduced with a test or ruled out. Those that could lose data or answer wrongly come first.

**Seen, with no test**
- `recover --keep-all` doubled records, with exit 3, in [4 of 200 random histories](outside-checks.md#random-histories-of-copies-and-recoveries). In each a file was put back after a recovery had given it up. Likely it was a flush, whose ids were forgotten, beside a merged file with its rows.
- `stddev` in a sliding window takes about eight times as long.
- Up to three pasted words that are no valid query get a 400.
- JSON members, and two distinct counts in one query, take 2 to 4 times as long as on c796b1d. `DISTINCT … LIMIT` reads every row.

**From reading**
- A recovery may not match [an upload with unsorted keys](bugs/N-a-recovery-doubles-a-retry-across-the-upgrade.md#limits) with a reordered retry. A unit test that was written to show this did not.
- A recovery that falls back on a damaged file's inputs forgets the ids of its times, though no record is missing.
- A backup on top of the last one has two identities once a recovery has lost `cluster/` and `catalog/`. It is refused until its `catalog/` is moved away, and then had every record once.
- Not tried: upgrades from 62a37f9 and 646a48f, and JDBC.

**Tests that are still looser than they once were**
- The salvage simulation judges a store that had unreadable files [only after a second recovery](bugs/N-a-lost-files-records-count-twice.md#review).
