# Leads

What testers and reviewers saw or suspected after c796b1d, and what nobody has yet reproduced with a test or ruled out. Those that could lose data or answer wrongly come first.

**Seen, with no test**
- Where files have no time of birth, `stratum ingest` doubles more copies, mirrors and archives that kept their time. With `TMPDIR` on bindfs, seven tests of the loader of 9246220c failed for that, all for doubled lines. They passed on ext4 and tmpfs.
- In random set operations, `-(time - time::date)` and an output with the name of another column now and then got a 400 in DataFusion's words. `f = 1 OR …` with 300 terms over a subquery takes seconds to plan, and took 0.1 s on c796b1d.
- Once, on a very busy machine, a leader that had lost its peers was ready for 5.45 s ([seed 74050](lab-runs.md)).
- `stddev` in a sliding window takes about eight times as long.
- JSON members, and two distinct counts in one query, take 2 to 4 times as long as on c796b1d. `DISTINCT … LIMIT` reads every row.
- An alert `by bucket(duration)` links to all buckets, and that of the value `a` also to the rows whose list has `a`.
- A rule with an unquoted `-topic:orders/dlq` raises `StratumRuleFailed` in the windows that have `orders` and not that value, since [a search refuses that](../docs/search.md#likely-mistakes-are-refused). The advice speaks of `topic:5*`.
- A node without the bucket raises `StratumRuleFailed` again and again for rules that its peers evaluate.
- `stratum suspects` had the true service first in 15 of TrainTicket's 28 faults when the logs were loaded as files, without trace ids.
- For lines that are 11 years old, a store that keeps 10 advises a new store with `--retention 10y`.
- Kafka's indented list of settings was not joined, and 138 rows of its server log have no level.

**From reading**
- Not tried: upgrades from 62a37f9 and 646a48f, and JDBC.

## What is weakest, worst first

This was the order at release 0.2. [The known issues](../docs/known-issues.md) have today's.

1. At the full rate, [queries miss their target tenfold, and with exact bounds they time out](true-rate.md#three-pairs-and-the-allocator). The best lead is room in memory. The deferral of recurring searches may do harm.
2. In the storm, about half of people's queries time out, which is more than with 9246220c. [The cause is not known](overload-tails.md#the-storm).
3. Nothing has run on a cloud's own storage, nor [for over five minutes on real machines](real-machines.md), where acks miss their target too.
4. An SDK that sends straight to a node drops what it logs faster than acks return.
5. [The ledger](ledger.md) has had no attack aimed at it by anyone but its author, and no run of 100,000 seeds. A rolling upgrade can still double logs that have a uid and no service's name.
6. On a node that also ingests, [queries starve beside other programs](testing-promises.md), and that has failed runs of the checker.

The testing since release 0.2 left [more leads](testing-since-0.2.md#leads).
