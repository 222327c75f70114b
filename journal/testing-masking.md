# An independent test of masking, muting and Loki's summaries

The tester wrote none of [masking](masking.md), muting or [Loki's answers from summaries](loki-from-summaries.md). The scripts drove local processes on a stand-in for S3, through the documented interface. They are not in the repository. All figures are measured.

## Promises

| promise | how it was checked | outcome |
|---|---|---|
| Every text of every input is masked | About 60 notations, each by OTLP, lines, bulk, Loki's route, syslog and `stratum ingest` | **Broken in five ways,** [below](#what-was-found) |
| Nothing unmasked is in the bucket, on a disk, in a log, a reply, the audit trail or the metrics | After four runs under faults: each object as bytes, each column of each Parquet file, the nodes' files and the metrics. Also 11 bad requests, and syslog that a node left on its disk | Held. The search did find the cards of a tenant that does not mask |
| Once the `PUT` is answered, nothing unmasked is acknowledged | 100 changes beside 16 writers, and 9,602 writes | Held |
| Records that differ in what is masked stay two, a retry is stored once, and a purged record stays purged | [Nine runs](#under-faults) | Held, but for the stated limit of a masked service |
| Both hold through a new leader, a recovery and a restore, and beside earlier ids | The same runs. Two began on release 0.3, and one on the last build without masking | Held |
| Other tenants are not affected | A quarter of each run's requests | Held |
| `stratum.has:card` finds what got in before | A dry run against the rows in clear, and then the purge | Equal: 2,209 |
| A ruinous pattern is refused, and no text is slow | Ten patterns, and eight texts of about 900 kB | Six were refused. No write took over 0.2 s |
| A limited key writes only its services, and changes no setting | With a card in the service's name | Held |
| A mute rejects only its service and levels, counts them, is audited, and is shown by searches | Eleven forms of input, with stack traces, a killed leader, a recovery and a restore | Held |
| After a mute, a retry stores the rest, and nothing twice | Five of the nine runs set a mute of 2 to 8 s about each second | Held |

## What was found

All five are fixed. Each has a test in `stratum-mask` that was seen to fail, and was then tried on a running node.

1. **The escapes of JSON hid keys and patterns** wherever a line is stored whole: in `stratum.pushed_line`, syslog and OTLP's bodies. Go writes `&password=` as `\u0026password=`, and Gson writes `=` as `\u003d`. After `\n`, even the manual's pattern failed, at its `\b`. The log's body was masked and marked, so the leak was hard to see. A text that has escapes is now searched in both forms. That adds a search for a backslash to each text, whose cost was not measured.
2. **A pattern that matched a whole body left its field in clear.** `token=abc` became `***`, which was taken for a listed key's value, and so not for a line.
3. **`card.number` missed `{"card":[{"number":…}]}`,** since the parser leaves a list as text.
4. **The key `name` made every service from Kubernetes into `***`.** A key that was limited to those services could write them, and not read them.
5. **Four notations kept their values:** `password.old=` and `password[0]=`, Python's `b'…'`, an element with attributes, and CDATA.

[Three more notations](bugs/fixed/N-masking-misses-some-notations.md) were fixed later.

## Under faults

Three nodes took writes from 16 senders and a follower, for 70 to 100 s a run. Each record had a twin with another card that ends alike. A third of the requests were sent again, whole or newly cut, and the setting changed every few seconds. Seven runs had an id window of 20 s.
Each run then purged 60 requests, sent everything again, killed all nodes, recovered, sent it again, restored a backup and sent it once more. The rows were compared with the record after each step.
In all there were 20,773 requests, 611,366 records and 91 kills, pauses and restarts. The last run was on the build with all five fixes.

- **One run doubled about 480 records, and four purged pairs came back.** Its pattern `uid|stratum|pan|_id` also matched the services `uid` and `span`, and only those were hit. That is [the stated limit](../docs/masking.md#limits) for a service whose name is unmasked, and it is not fixed. With a pattern that spared the services, the same seed was exact on a new store.
- **One run's checker reported 1,289 pairs in clear.** It judged a request by its first reply, although a mute had rejected records that a retry could store with masking off. Most appeared with those retries. It now judges such a request by all its tries, and the repeat had none. Only the tester has read that change.
- One search of the bucket matched a hash in `_link`, whose digits were no card that was sent.

## Loki

| test | requests | wrong |
|---|--:|--:|
| `logql_fuzz.py` as it is, with three seeds | 1,500 | 0 |
| The same, with filler five hours earlier, and three further seeds | 3,000 | 0 |
| Charts, `labels`, values, `series` and `index/stats`, against what was sent | 3,760 | 0 |

**The fuzzer alone never reaches summaries,** since a day needs 100,000 rows for one. With the filler, 482 of its requests logged that they had used them.

The third test had 366,000 to 608,000 rows in four stores. Their times were in nanoseconds, milliseconds or seconds, and some lay on an edge or a nanosecond beside it. Some streams had values that summaries hide. It asked before and after merges, late rows and purges, and in two stores under retention rules. A third of its requests had a limited key. One store began on release 0.3.
Its reference was corrected twice. `index/stats` counts the logs at its `end`, as it did before. And logs that were pushed to release 0.3 have the further label `host_name`, since they are [read by their resource](../docs/loki.md#lines-and-labels). So a stream with a `host` is two series across an upgrade.

## Not tried

- The cost of masking, false alarms on real logs, and the web UI.
- Compressed indexes and summaries were searched only as bytes. The same goes for the nodes' caches.
- Lost ids, `recover --keep-all`, a node that is cut off during a change, and syslog under kills.
- Release 0.3's nodes running beside these, and Loki's queries while nodes fail.
