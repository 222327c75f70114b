# Leads

What testers and reviewers saw or suspected after c796b1d, and what nobody has yet reproduced with a test or ruled out. Those that could lose data or answer wrongly come first.

**Seen, with no test**
- `recover --keep-all` doubled records, with exit 3, in [4 of 200 random histories](outside-checks.md#random-histories-of-copies-and-recoveries). In each a file was put back after a recovery had given it up. Likely it was a flush, whose ids were forgotten, beside a merged file with its rows.
- A gateway's page with a 200 that is not HTML gets the lease and data files reported as damaged, and a starting node may exit. No loss or double was seen.
- `CAST(avg(CAST(time AS BIGINT)) AS TIMESTAMP)` overflows, which c796b1d answered. `stddev` in a sliding window takes about eight times as long.
- Up to three pasted words that are no valid query get a 400.
- JSON members, and two distinct counts in one query, take 2 to 4 times as long as on c796b1d. `DISTINCT … LIMIT` reads every row.
- A node on a read-only folder can tell that it is cut off only while the leader commits, so `/ready` may pass for longer than 5 s.

**From reading**
- `is_passed_over` skips a lost list of ids when any segment is passed over, and not only one beneath it.
- A recovery may not match [an upload with unsorted keys](bugs/N-a-recovery-doubles-a-retry-across-the-upgrade.md#limits) with a reordered retry. A unit test that was written to show this did not.
- If a node of c796b1d takes the lead after a newer one has skipped snapshots' numbers, those fall back, and a tail that has a high one gets a 400.
- A recovery that falls back on a damaged file's inputs forgets the ids of its times, though no record is missing.
- A backup on top of the last one has two identities once a recovery has lost `cluster/` and `catalog/`. It is refused until its `catalog/` is moved away, and then had every record once.
- Not tried: upgrades from 62a37f9 and 646a48f, and JDBC.

**Tests that are still looser than they once were**
- The salvage simulation judges a store that had unreadable files [only after a second recovery](bugs/N-a-lost-files-records-count-twice.md#review).
- The test of shuffles [allows four rounds](bugs/KT1-three-fault-tests-were-loosened.md#still-open) since 428b58e.
