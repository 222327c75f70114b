# Leads

What testers and reviewers saw or suspected after c796b1d, and what nobody has yet reproduced with a test or ruled out. Those that could lose data or answer wrongly come first.

**Seen, with no test**
- One run logged a false "missing" file, probably because the disk of `data/` was unmounted and mounted again within one read.
- Where files have no time of birth, `stratum ingest` doubles more copies, mirrors and archives that kept their time. With `TMPDIR` on bindfs, seven tests of the loader of 9246220c failed for that, all for doubled lines. They passed on ext4 and tmpfs.
- In random set operations, `-(time - time::date)` and an output with the name of another column now and then got a 400 in DataFusion's words. `f = 1 OR …` with 300 terms over a subquery takes seconds to plan, and took 0.1 s on c796b1d.
- On a disk of 12 MiB, with a grace of 20 s, the catalog used up its reserve and could write no more. At 24 MiB the runbook's steps worked.
- Once, on a very busy machine, a leader that had lost its peers was ready for 5.45 s ([seed 74050](lab-runs.md)).
- `stddev` in a sliding window takes about eight times as long.
- JSON members, and two distinct counts in one query, take 2 to 4 times as long as on c796b1d. `DISTINCT … LIMIT` reads every row.

**From reading**
- Not tried: upgrades from 62a37f9 and 646a48f, and JDBC.

## Past the id window, one copy too many of a repeated record can be left out

After [the last fix](bugs/N-a-copy-is-spent-on-a-twin-that-is-kept.md), the id window's property test ran 17.5M cases and failed twice, both times because more copies were left out than are stored. At 5,000 cases that is about one run in 1,750.
The causes are from reading. Neither seems to come from that fix, but neither was tried without it.

| stored, and then its ids expire | sent | cause |
|---|---|---|
| `key:span@1000 \| b@1002 span@1000` | `key:span@1000 span@1000 b@1002 span@1000` | Two rows cancel the first two spans, and a lasting pair cancels the third, with a plain 200. `Judge::named_records` does not count what pairs have spent, as `apply` does. It takes a reused key, and one span three times in a block |
| `a@1001 e@0 d@2000 \| a@1001 e@0 b@1002` | `c@1003`, then `e@0 d@2000 a@1001 e@0 b@1002` | One `e` is stored, but it begins two known pairs, which so vouch for two. No row can show a log without a time. The sender is told |
