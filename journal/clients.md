# What real clients taught

Our own tests spoke the protocols as we understood them. So we ran the programs that users will run: the Collector 0.165, telemetrygen,
Jaeger 1.75 and the ADBC driver. All numbers are from single runs on a busy machine, with the lab's S3 at its usual latency.

## The Collector: where to batch

telemetrygen worked unchanged, and the Collector's retries were indeed byte for byte the same, over gRPC and HTTP and after a restart. Until
then we knew that only from reading its code. The open question was the configuration to recommend.

For the rate, one Collector read a file of 1.2M lines of 100 bytes, for up to 10 s. For the rest it tailed about 5,000 lines a second and was
killed eight times in 25 s, in two runs of about 125,000 lines each.

| | lines/s | lost | doubled |
|---|--:|--:|--:|
| no batching, the default of 10 requests in flight | 1,399 | | |
| no batching, 256 in flight | | 74; 80 | 0; 0 |
| the same with `stanza.synchronousLogEmitter` (**chosen**) | 38,167 | 0; 0 | 0; 0 |
| and the `batch` processor | 268,072 | 0; 6,307 | 0; 0 |
| and `sending_queue.batch`, which the Collector means to make its default | | 0; 0 | 22,684; 27,158 |

We chose the one that kept every line, and document the processor for those who need seven times the rate.

- **The default is far too slow for us.** Ten requests of 100 lines, each waiting 0.7 s for its ack, are 1,400 lines a second.
- **The processor's first zero was luck.** We expected a loss and saw none. Its timer and the file poll both tick every 200 ms, so we guessed that
  each batch left just after it was filled. The second run changed only the timer, to 170 ms, and lost 5%.
- **Our zeros are partly luck too.** A kill in the middle of a poll rereads lines, which no store can recognise. The test of a restart therefore
  waits for the poll to end, and the guide says so.
- The doubling has since been cured, by ids for blocks. The next section has the runs.

## The same clients at their defaults

Those tests passed because we had chosen the Collector's settings. With nobody's settings changed, the same server (52141bb) lost and doubled records.
The first five rows are tests, which we saw fail before the cure. The last is `bench/clients.py`, the worst of three runs.

| | before | now |
|---|---|---|
| Node logs one line 20 times | 4 stored | 20 |
| six replicas in Node log the same 12 lines | 36 stored | 72 |
| an agent and a gateway, with the replies to 6,000 lines lost between them | 6,000 doubled | 0 |
| a queue on disk with exporter batching, and `kill -9` with 12,000 lines unacknowledged | 12,000 doubled | 0 |
| the same with SIGTERM | 12,000 doubled | 0 |
| that Collector at 5,000 lines a second, killed 15 times | 43,600 of 200,000 doubled by retries | 0 |

- **One thing got worse.** A single line that Node's SDK retries used to be stored once, by the rule that also threw its repeated lines away. It is now
  stored twice, and a test says so.
- **We had expected SIGTERM to be clean.** One run doubled 100 lines all the same. Counting lines by their time as well showed that the copies of later runs
  had new observed times: `file_log` can read part of a poll again after a graceful stop too. No store can recognise those.
- The SDKs' tests raise one setting, the exporter's timeout of 10 s, since a busy machine can take that long to restart a node. What overflows
  a client's queue is a matter of timing too, so it is measured ([acks.md](acks.md)) and not tested.

`stratum ingest` had the same fault: `echo backup failed | stratum ingest`, run three times, stored one line, since a request's key was a hash of its text.
A pipe's requests now have random keys. The price is that an interrupted `xzcat FILE | stratum ingest` cannot be resumed.

## Jaeger: the same fields, but not the same answers

We had written the API from how Jaeger translates OTLP, and had a unit test that said so. The first comparison with Jaeger itself found 281 differing
fields on four made-up traces and the lists of names, and 170 on the TrainTicket sample, its repeated spans included. We had missed that Jaeger adjusts a trace each time it is read.

- Tags are sorted, a log's `event` comes first, and so does the reference that the web UI draws a span under.
- A span gets a warning if it lies outside its parent or has none. Real traces have many, so we compute the same, to the nanosecond.
- `traceID=` names unknown ids in `errors`. Dependencies, and version 3's search and lists, were missing altogether.

We could have copied every adjustment. We did not where Jaeger rewrites or hides what was sent, since SQL would then disagree with the trace:
[docs/jaeger.md](../docs/jaeger.md) lists those. Nor is Jaeger always right: one NaN fails a whole trace, and in this version's
store in memory `error=true` does not find errors. The unit test is gone, since it only held our first guess.

## Flight SQL: streaming found a hole in the memory bound

The test streams a million rows, 600 MB, through a node with `--memory 512MiB`.

| | peak MiB |
|---|--:|
| first attempt, one reader and then one that stalls | 978 |
| a scan's queue sized by the node's threads, one reader | 242 |
| the same, then six readers that stall, of which three are let in | 430 |

A scan keeps two decoded row groups ready for each core, outside the memory pool. It counted the machine's 32 cores, although a small node runs
two threads. It shows only when the reader is slower than the scan. The queue is still not charged to the pool, which is
why large streams are limited to three. Charging it would be the better cure.

Nothing is kept between calls: a ticket is the SQL itself, so any node can serve it, and a stolen one opens nothing. Drivers show no
flags beside the rows, so a stream is never partial or stale: it fails instead. The price is that a query is planned
up to three times: to prepare, to describe and to run. We cut batches ourselves, by bytes, because the library's encoder cuts by rows, and a few
large records side by side would exceed a client's limit on messages.

## OpenAPI: schemars, not utoipa

utoipa was the first choice. It turns on a feature of `indexmap`, which would have rebuilt DataFusion in every checkout, and it takes each schema from an attribute
just as we do from a function. schemars changes no other crate, and leaves about 200 lines of ours, in which one call adds a route to both the router and the description.
Neither can prove that a handler writes the type that it names. So a test sends every example in the description, and fails on any field that is not described.

## What the tests cost

The three Go programs took 14 CPU-minutes to build, 9 of them for Jaeger. The tests in this note take about a minute, four at a time.

## The code that lost

- Jaeger's API as we first understood it: e31df6d, "Add the server: OTLP, SQL and Jaeger's API, and the stratum command".
- A scan's queue sized by the machine's cores: f7cb0f8, "Let an answer be read as a stream".
- The Collector's options are configurations, not code of ours. The attempt with utoipa was never committed.

## Why the script does what it does

- **It shrinks the queues while the disk is full,** to as little as 1/32, since tiny requests need more room than they count for. Senders then meet backpressure. Each change of size restarts the Collector, so programs must retry for up to 4 s.
- **It protects the requests that were in flight at the last stop.** By itself, a starting Collector deletes them before it queues them again. With the script, it may be killed at any time.
- **It lets a start finish before it stops the Collector.** Send SIGTERM only to the script. Under systemd, set `KillMode=mixed`.
- By default they take half of the free room, up to 24 GiB. Without the room nothing starts. Where the disk can spare it, each gets up to 384 MiB more, for the copies that the Collector makes of large requests. A file system that copies on write, such as Btrfs or ZFS, does not keep such a reservation.
