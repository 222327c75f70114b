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

## A second pass, after the work on speed

Someone who had written none of [those changes](input-speed.md) read them, and tried them on real nodes. Seven sources of 150,000 numbered lines each went to three nodes: three files, a pipe, two growing files, and a folder that was rotated as the kubelet does it.
Of each source, 22,500 lines had one timestamp. Nodes, loaders and the follower were killed at random, and `stratum search` had to print each source in order, during the kills too.

**It found one fault, which was older.** A restarted follower parsed only its last 512 lines again. If more had one time, it counted their nanoseconds from too late a start, and stored new lines among the old: `511, 3000, 512, 3001`.
It now parses 32 times as many, until they span a second or the whole file. A larger constant would only have moved the limit.

**Two of the three runs after that fix still failed the order of the kubelet's folder.** In both, a rotation fell among the lines of one timestamp. The order within each file was right, and that is all that is promised.

| what held | runs |
|---|--:|
| No line was lost or doubled, through 80 killed nodes, 14 killed loads and 25 killed followers. Each search printed everything, or a start without a gap and exit code 3 | 3 |
| A sliced search of 120,000 rows was whole and in order for a tenant with `concurrent_queries = 1` | 3 |
| 600 open syslog connections to a node of 256 MiB delivered 120,600 messages once and in order, through a killed leader and SIGTERM. Its peak was 135 MiB | 1 |
| Six pushes at once, each with 500,000 pairs of Loki's metadata, took that node to 76 MiB. The reason in their 400 is `over 1 MiB in size`, which misleads | 1 |
| 460 real sample logs with 109,372 lines gave 109,371 logs, since one cut line was joined. After [the change for arrays and returns](logs-without-line-feeds.md), loading them again added none | 1 |
| Of Filebeat's expected values for its samples, 2,230 of 2,265 times and all 1,276 levels were read. A time counted if it differed only by Filebeat's assumed zone or year | 1 |
| With `--id-window 0s`, retries were stored once across restarts, though their zone or `Stratum-Parse` had changed | 1 |
