# Ingest

**The problem.** A write must be acknowledged within a second and a half, stored once however often it is sent, and refused before it
takes the node past `--memory`. Yet its size is known only once it has been decompressed and decoded, and OTLP gives it no id.

**How this was measured.** `flood`, in commit fb559e3, "Keep the open-loop sender that ingest was measured with", offers
Kestrel requests of about 3,900 records at a fixed rate, gzipped unless stated, to one node on the S3 stand-in at its
default latency. Runs took 12 to 30 s, once each, on a 32-core machine with a load average of 30 to 190 from other work.
Memory and records per CPU-second repeated well. Rates and waits depended on the neighbours: read them as bounds.

| 400,000 records/s on 4 cores | records per CPU-second | ack p50 / p99 | peak RSS |
|---|---|---|---|
| `ingest,catalog`, 4 GiB | 242,000 | 0.55 / 0.98 s | 393 MiB |
| every role, so with compaction, 8 GiB | 144,000 | 0.57 / 1.07 s | 802 MiB |
| `ingest,catalog`, 2 GiB, earlier, at a load average of 58 and under `perf` | 198,000 | 0.87 / 1.74 s | 655 MiB |

Of the 3.8 µs that a record cost in a later profile, encoding the file took 44%, our decoder 11%, copying memory 11%,
the kernel 9%, gzip 8%, building rows 6% and the request's hash 2%. So the decoder, at 0.4 µs, is not where to look next.

## Decoding

| option | verdict |
|---|---|
| prost | The prototype made 395k logs/s with it and 600k borrowing. It also builds the whole request first: 64 MiB of empty records is 33M structs, several gigabytes (computed). It stays as the reference in the property tests |
| **our own decoder, one record at a time** | 300 lines. Kept |
| opentelemetry-proto's serde for JSON | Its source reads a double only as a JSON number, so `"NaN"` fails; and it builds the tree too |
| a second, streaming decoder for JSON | Every field would be read by two sets of rules |
| **JSON to protobuf, from a table of fields** | One more pass, and one decoder. Kept |
| tonic's server with a codec that passes bytes | It reads and decompresses the message on an async thread before any code of ours can refuse or charge it |
| **gRPC's five-byte framing by hand** | 70 lines, and both transports share one path, so one request id. Kept; tonic still writes the status |

Only the kept options were built here. Invalid UTF-8 becomes U+FFFD rather than a 400, because one bad byte from a tailed
file would otherwise cost the thousands of records in its batch.

## Which request is the same

The id is a hash of tenant, signal, key and decompressed bytes, behind the newest time that any record states. No clock
enters it, so every node computes the same one at any time.

A request may mix an old stamped record with unstamped ones, which get the time of arrival and outlive it. The first plan
was to give such ids no time at all. It was not needed: the catalog keeps an id until the last row of its file expires.

One gap was left. `partial_success` was judged by the clock of each attempt. If a record is just over a day ahead, the first
reply is lost, and the retry reaches another node after the record has come within a day, then the retry is recognised,
stores nothing, and no longer counts that record as rejected. The verdict is now stored with every id.

A retry that reaches the node which is storing the request shares its answer. On another node it costs a
refused commit and a rebuilt file. At 200,000 records/s, with every fourth request (40% of the records) a retry:

| | ack p50 / p99 | records per CPU-second |
|---|---|---|
| no retries | 0.56 / 0.96 s | 263,000 |
| retries of what another node stored | 0.62 / 1.23 s | 232,000 |
| retries that this node remembers | 0.43 / 0.87 s | 365,000 |

## The flush interval

It has since become the longest wait, and no longer the usual one: see [acks.md](acks.md).

At 50,000 records/s; at 400,000 a batch fills first. 500 ms is the longest that keeps p99 clear of 1.5 s.

| interval | ack p50 / p99 | files in 16 s |
|---|---|---|
| 250 ms | 0.38 / 0.66 s | 102 |
| **500 ms** | 0.55 / 1.12 s | 52 |
| 1 s | 0.87 / 1.53 s | 30 |

## Memory

The first version charged every byte of a write to one budget, and I expected that to settle it. With `--memory 512MiB`
and a budget of 79 MiB the process reached **777 MiB**. Four causes, in the order found:

1. **Threads.** mimalloc keeps pages for each of them, and 32 cores gave about a hundred. Now a node uses one core for each
   256 MiB, and always two.
2. **Refusing late.** A gzipped body is a twentieth of what it will hold, so many were admitted and then failed halfway
   through decoding. Now the likely need is charged as the body arrives. With both changes: 777 to 297 MiB; on a node that
   only ingests, 788 to 376 MiB and 205,000 to 287,000 records per CPU-second. They were not measured apart.
3. **Columns that double** before they can be charged. 64 MiB of empty logs reached 708 MiB; built in parts of 4 MiB, 453.
4. **Freed pages**, which mimalloc keeps for four seconds. Peak MiB of 512, on a node that only ingests:

| | 8 senders of 61 MiB | 400 senders of 4 MB |
|---|---|---|
| as shipped, two runs | 612, 621 | 482, 704 |
| no transparent huge pages (my first guess) | 550 | 505 |
| purge after 10 ms | 491 | 575 |
| purge ranges of 2 MiB at once | 507 | 366 |
| purge everything at once | 343 | 289 |
| **at once, only when above two thirds of `--memory`**, three runs | 347 to 363 | 352 to 487 |

Purging always is the smallest, but pages must be faulted in again: ingest fell from 252,000 to 236,000 records per
CPU-second, and to 171,000 without transparent huge pages. The cost to queries was not measured.

The end-to-end test of 400 senders at 512 MiB then failed once, at a load average over 100. Its message was lost, and 13
more runs passed, so the cause is unknown. With 487 MiB seen above, memory is the likeliest; purging now also begins
within 512 MiB of the limit, which on so small a node is always. That guess was wrong:
[faults.md](faults.md) has the cause, and [overload.md](overload.md) how purging went on.

Not charged: the one record that each thread is decoding (a 1 MiB span of empty events took a node to 296 MiB), and
64 KiB or 2 MiB of buffers for each HTTP/1 or HTTP/2 connection.

A large request must not starve behind small ones. So one request at a time may wait for room while new ones are refused,
and may borrow the other roles' shares. At 512 MiB, eight senders of 61 MiB each were all stored within 14 s. Only a
request that could never fit gets a 413 that names `--memory`.

## Overload

A memory bound is not enough: gigabytes of queued requests would all be answered after their senders had given up. So
a request is also refused, before its body is kept, when the queue for decoding or for encoding would take over a second.
Its body is still read and dropped, since closing a socket with bytes unread resets it. No run saw a reset.

On two cores, 400,000 records/s were all acked, at 241,000 per CPU-second. Offered 2,500,000, the node acked 435,000, at
237,000 per CPU-second and a p99 of 2.9 s: refusing costs about 2%. Two runs that offered 500,000 and 600,000 acked only
270,000 and 292,000 at an unchanged 229,000 per CPU-second, so they got little over one of their two cores.

**Uncompressed requests at first missed the promise of 80%** ([overload.md](overload.md) has the cure). `stratum-lab check --scenario overload` acked 90% of
the peak in one run of 10 s, but failed two of 30 s with 66% and 69%, at load averages of 100 to 300. Noise is not all of
it: in the last, the kernel's share of the ingesters' CPU rose from 8% to 30%. The suspects are reading refused bodies,
and page faults once purging begins. On one core with `flood`, 312,000 records per CPU-second at light load fell to
252,000 when 1,200,000 a second were offered, with no purging: 81%.

One bug hid here: admission probed a lock with `try_lock`, so two requests arriving together could refuse each other.
It showed as a single 429 among 3,000 requests on a node with memory to spare.

## The code that lost

- Decoding by prost: `spikes/format/src/i.rs` in 8ffcbfd.
- One budget and nothing else, with the verdict of each attempt and the `try_lock`: e31df6d, "Add the server: OTLP, SQL and
  Jaeger's API, and the stratum command".
- Purging at once above two thirds of `--memory`: d320709, "Have the allocator return freed pages at once when near --memory". The
  other rows of that table were settings, and were never committed.
