# Testing the one rule for retries

An independent test of [the rule](../docs/deduplication.md#the-rule), of links and names at level 3, and of a purge's sweep. It took about 40 minutes on a very busy machine, so it says nothing of speed.

## The method

Two real nodes ran on a local stand-in for S3. Seeded senders knew which of their events were new, and each had its own services. A sender had nanoseconds, milliseconds, several logs to a nanosecond, no clock, uids, or a mixture. Some looped two lines, used a key, or had a replica with the same resource.
They retried unchanged, regrouped, cut, shuffled, joined with their own blocks, or with new logs at the end, and two in five raced their tries. After each phase, the stored rows were compared with the events and the replies.
The same seeds were played to release 0.3 and compared sender by sender, since many doubles are stated limits. There were about 1,600 senders, 50,000 requests and 600,000 records. Most runs, the recoveries among them, used a build from before names were kept in rows. Lost ids, limited keys, rules and the upgrade were run again after that.

| between the tries | outcome |
|---|---|
| A purge, then killed nodes | As 0.3, with fewer purged logs back |
| The expiry of pairs, twice, around a purge | The same |
| A rule that rejects, and is then lifted | Nothing was lost. Release 0.3 lost 13 logs |
| A rule that drops, and is then lifted | Each dropped log was stored again or counted |
| A limited key, then a wide one, also with kills and expiry | Nothing was lost or doubled by the key. Single requests showed the same for spans, `_bulk`, Loki's route and lines |
| Both copies of the ids lost; `stratum recover` with and without them | A recovery changed no count. At level 3, no purged log with a uid came back |
| Nodes of both releases in either order, then `stratum upgrade` and expiry | No log with a time or a uid was lost or doubled by the upgrade. Cut retries doubled logs with neither, as the changelog says |
| Each other input, and records that the node cuts, across the releases and a purge | Two findings, below |

**No acknowledged record was lost uncounted, but for the cases that the manual calls undecidable.** Those were a dozen logs of senders that repeat one line within a nanosecond, or that add an equal line without a time to a retry under its key. Release 0.3 left out as many, to within one.
My oracle was wrong twice. It took logs that a rule of two seconds had just expired for lost, and so it did a partly stored log that was then purged.

## What broke

| | regression | state |
|---|---|---|
| A cut retry of 800,000 logs took a node of 512 MiB to 580 (ID11) | yes | Fixed: 420 MiB |
| An unchanged resend in small blocks, beside a rejected record, was counted as rejected (KN109). The checker had seen it once, and I found the cause | yes | Fixed |
| A purged line that states its time came back through `/api/v1/lines` (KN105) | no | Fixed. Syslog is a stated limit |
| A purged log comes back in a cut retry under its own key, if its block has no identity (KN104) | no | Open |
| `_bulk` answers `created` for a document that it leaves out (KN108) | new with the rule | Open. A `Warning` header counts it |
| Once ids are lost, a shuffled retry of a block that has logs without a time doubles its timed logs too. Their links show other neighbours. One sender had 27 such doubles, and 1 with release 0.3 | yes | Open, with no test |
| If a request with a record over 1 MiB is tried at both releases, one of which rejects what the other cuts, the logs without uids beside it can be doubled | only while both run | Open. Upgrading the nodes first avoids it |
| `anywhere` does not look in schema URLs | new | The manual now says so |

## The sweep

Two tenants had one card number in 30 places of logs and spans, in current, replaced and deleted searches, and in a finished alert. `anywhere` took all of one tenant's records but the two with it in a schema URL, and touched nothing of the other's.
Afterwards the number was only in those two rows and in the current search, which `still_quoted` listed. It was in no log line, audit event or object's name.
A key without `read` got no names and no sample. A limited key, a key without `purge` and a request for another tenant each got a 403, from the sweep's own route too. `allow_vague` let no empty term through.

## The outside scripts

Of the 41 on retries and removal, 39 held and none broke, on a build from before these fixes. KN22's needs release 0.1. ID11's could not show its control, which was the regression above, and it holds now.
After the id window, that retry of 800,000 logs is sought twice. On the busy machine its first try got a 503 after 20 s, and the next a 200 with no double. Release 0.3 read no rows for it, since its pairs lasted.

## A second reading of the changed tests

| tests | verdict |
|---|---|
| The checker's `SomeServices` | As strict. It demands the exact count in the reply and exactly the allowed records, with the same workload. Any other rejection still counts as a drop |
| The sweep's tests, for those of marks | As strict for the new promise, which is narrower by design. I read their names and stated changes, and not every line |
| The model of `decide`, for that of dropped rows | **Weaker in places.** Its fourth invariant excuses KN104's rows, and its third excuses coarse clocks after a rejection. It has no rows of older releases. It missed KN109, since it does not say which retries get a plain 200 |
| Three tests of dropped rows, and UC4's | As strict. They expect the approved rejection, and now assert its count. UC4's has another workload, which still purges a copy before the second drop |
| The simulation's excuse for a log that equals a purged one | As strict as the new rule allows: only if the reply counts it |
| Its bound of 5% on runs that count rows | **Weaker.** It now asserts that new records read no rows, but nothing bounds what retries read. ID11's return was a cost of that kind |
| Its "would expire early", skipped for a purged event | As strict. No row is left to expire |
| `check_few`, which goes on to 640 seeds | The same 40 must pass, and any further ones too. It is more lenient only about how soon each event must be seen |
| Upgrades from level 2, the test of tickets, and the three that expected doubles or 99 lasting pairs | As strict or stricter |

## Not tried

Load, gRPC, a real Collector, adoption of uploads after a kill at a chosen moment, and requests near the limit of ids. The end-to-end tests, the catalog's simulation and clippy were not run after the three fixes: the unit tests of `dedup` and `ingest` were, and these runs in part.
