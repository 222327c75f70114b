# An independent test of the parser and the new inputs

The promises were taken from [inputs.md](../docs/inputs.md), and tried on real nodes with an S3 that adds faults. Each run was made once.

## What it found

| what was sent | what happened | now |
|---|---|---|
| A CRI file of 49,000 parts. 0.1's load was killed with its first request unanswered, and the new command finished it | One part was never stored | What a file holds when its load state is imported stays in parts. Later lines are joined |
| A container's `{"service":"bank","host":"shop.example:443"}` | It took the place of the container's name, `--service` and `--host`, against cli.md and unlike the same line over OTLP | Both are attributes |
| Loki entries of different streams, with one time, one line and one `log.record.uid` in their metadata | Only the first was stored, with a 204. A uid holds within a `service.name`, and labels state none | Metadata name nothing |
| Syslog on connections that waited for a place, and then SIGTERM | All 500 messages were lost, though the kernel had taken them | They are accepted and read first |
| Syslog from a sender that ignores the node's half-close, and SIGTERM | The socket stayed open through the last write to the bucket, and swallowed 200 messages a connection | It is closed before that write. The sender's next write is still lost, as with any TCP syslog |
| Twelve bulk requests of 37 KB in gzip, each with 500,000 bad items | A node of 256 MiB took 554 MiB, for replies that nothing charged | A long reply is written as it is sent |
| UTF-16 to `/api/v1/lines` | Rows of nonsense, with a 200 | A 400, if it has a byte order mark |

[Four smaller faults](bugs/N-edges-of-the-new-inputs.md) have a page of their own.

## What held

- **Identity.** Logs without levels (text, JSON, bytes, maps and CRI lines, with and without uids) were stored by 0.1 and retried on the new release at level 0, and the reverse: whole, regrouped, cut and reversed, with `Stratum-Parse: off` on one try, after `recover`, and after a recovery that had lost ids. Each was stored once.
  0.1 gave the same rows for the new release's logs. In a trace it shows bytes that are text as a string.
- **Faults under load.** Twenty clients sent 1,171 batches to the three HTTP routes of two nodes, and a third of them twice, through a killed leader, a paused one, a killed node and lost replies of the bucket. The store had exactly what was acknowledged.
- **Syslog.** 160,000 messages on eight connections were each stored once, through faults and 21 s without the bucket. So were those of a burst before SIGTERM, and those that a tenant's limit or a revoked key held up.
- **Keys and tenants** on each route, and the status of each refusal. Bombs and bodies of 63 MiB got a 413 or a refusal to retry from a node of 256 MiB. Of 24 odd documents, each was stored or failed alone with its reason.
- **Readings.** Both changes of summer time, interleaved parts, and 52 variants of two small files. A return alone is no line break. Of 17 texts made to mislead, only `<3> hearts` got a wrong level.
- **The Collector,** through the real script at its smallest queue, delivered a program's 5,000 logs once when it was given the HTTP port for gRPC.

Not tried: real shippers beyond those of `make test`, a node's peak with many syslog connections, and the Collector on a disk that is really full.

## The changed tests

- The noise tests now demand exact bytes, which is stricter. The four comparisons with `Stratum-Parse: off` judge queries against rows as they were sent, so they need it.
- The Collector's tests that expected a panic now assert the same loss directly. They show its limits, and fix nothing.
- The tests of small queues run the script with one comparison changed, and another test holds that comparison. No test fills a queue of the smallest size that is allowed.
