# Level memory

**Problem.** In an hour's soak every server rose from about 500 MiB to 540 or 590, of 1,024, leader or not. [faults.md](faults.md) has those runs, and
two rounds of blaming first the leader's state and then the allocator. Nobody had measured the live heap apart from the resident size.

## What grew

I wrapped the allocator, in a build that never landed, to count live bytes and keep the stack of one allocation in every 128 KiB.
On 5f1c804 the soak failed as before (seed 4, 55 minutes). One server's live heap, in MiB, as a mean over a few minutes:

| allocated by | minutes 10 to 15 | 24 to 30 | 40 to 45 |
|---|--:|--:|--:|
| the cache of extents | 87 | 88 | 86 |
| footers and filters | 31 | 31 | 30 |
| **hyper's read buffers** | **11** | **30** | **29** |
| requests lately stored | 1 | 2 | 3 |
| everything | 156 | 188 | 182 |

At 3.3 times the rate those buffers went from 5 MiB to 40 on a server with a cache, and held 63 on the one without a cache, which had 329 sockets open.
**They belong to idle connections to the bucket.** A connection keeps a buffer as large as its largest reply, up to some 400 KiB, and the pool kept every connection
for 90 s after its last use. As the store grew, scans got wider and replies larger, so there were ever more such buffers, and no budget counted them.
It was bounded only by the 1,024 GETs that may be in flight.

## Options

`--scenario soak --duration 1h --seed 4`, once each, on virtual machines of 8 cores, and stopped at about 50 minutes. The first row is the run above, on a busier machine.
The figures are the medians of the first of the two servers with a cache, as live heap / anonymous resident MiB. Program code adds 120 to each resident size.

| | minutes 12 to 18 | 24 to 30 | 42 to 48 |
|---|--:|--:|--:|
| as it was | 163 / 375 | 192 / 413 | 196 / 421 |
| give back pieces of 64 KiB always | 153 / 302 | 168 / 373 | 198 / 394 |
| that, and each thread tidies its own pages when idle | 154 / 319 | 165 / 331 | 193 / 380 |
| no huge pages | 152 / 276 | 164 / 307 | 198 / 360 |
| jemalloc | 154 / 246 | 171 / 264 | 200 / 301 |
| **at most 64 idle connections, and a sweep every 5 s**; twice | 152 / 360, 154 / 363 | 155 / 386, 158 / 380 | not reached |
| the same at twice the rate, for 30 minutes; at about as many records | 152 / 372 | 157 / 392 | 168 / 396, and 170 / 403 at the end |

**No allocator flattens the line, because the live heap itself grew.** Each only moves it up or down. With the limit the live heap is nearly level, and on
the server without a cache it fell from about 130 MiB to 58.

| other option | why not |
|---|---|
| small buffers for every connection | The better cure, but `object_store` gives no way to set hyper's limit. A client of our own would have to redo its proxies and certificates |
| a short idle timeout | Wide scans come every few seconds, and keep the whole pool fresh |
| one pool for small replies and another for large | Not built. It would spare look-ups a handshake on a small node, for one more client |

**Chosen:** a node keeps 64 idle connections, and one more for each 8 MiB of `--memory` over 1 GiB. From about 8 GiB up that is no limit. On a small node a burst beyond it opens
new connections, which on S3 means TLS handshakes; that was not measured. Near the limit, scraps of freed memory are now swept up every 5 s instead of every 30.
I made both changes at once, so I do not know whether the first would have been enough.

What is left grows slowly and is bounded: remembered states, the last 32,768 requests, and the rows of whichever wide scan is running.

## mimalloc or jemalloc

jemalloc held 110 to 150 MiB less in the soak, so I timed it too: 31ad49c against 5457c05, alternately, three runs each, on a quiet machine with `--memory 8GiB`.

| `stratum-lab bench` | | mimalloc | jemalloc |
|---|---|--:|--:|
| `--preset ingest --records 1M --duration 45s --cores 6` | thousand records a CPU-second | 119, 126, 118 | 126, 126, 120 |
| | largest node, MiB | 848, 864, 931 | 779, 848, 867 |
| `--preset engineers --records 20M --duration 60s` | worst p99, ms | 408, 391, 446 | 417, 490, 398 |
| | largest node, MiB | 473, 394, 457 | 366, 387, 377 |
| `--preset heavy --records 20M --duration 45s --check-one-in 4` | worst p99, ms | 647, 685, 665 | 687, 629, 742 |
| | largest node, MiB | 608, 597, 628 | 505, 534, 519 |

I had expected it to be slower for want of huge pages. It is as fast, and 15 to 18% smaller under queries. **mimalloc stays only because it is what every fault and full-rate run
was made with:** 5457c05 has no rule that holds a node under `--memory` in overload, and was never tried there. Switching is probably right, and might make most of `allocator.rs` needless.

## Wrong guesses

- That mimalloc's 4 MiB pages for middling blocks were pinned by cached extents. This version has no such pages.
- That the kernel was filling swept huge pages in again. Without huge pages the line rose just the same.
- That four of my runs had the limit on connections, set by an `AWS_` variable. The checker clears those. So they showed the allocator's settings alone, which was luckier than it was careful.

## The soaks since

`--scenario soak --duration 1h`, each some 41M records and 41,000 answers. [checker.md](checker.md) lists every run. The leader's median resident MiB in each tenth:

| build | seed | | |
|---|---|---|---|
| 5f1c804, before | 4 | 354 417 501 499 503 505 505 523 552 580 | failed |
| e1dc23f | 4 | 355 418 473 483 486 485 493 498 501 499 | passed |
| e1dc23f | 3 | 355 441 489 478 492 496 493 491 501 496 | passed |
| e1dc23f, a leader without a cache | 5 | 277 338 406 414 403 428 436 431 448 452 | passed |
| b4cf057 | 4 | 345 425 479 481 479 492 492 496 494 500 | passed |
| b4cf057, a leader without a cache | 6 | 279 335 372 395 401 416 421 421 444 448 | passed |

The servers with a cache level off just under 512 MiB, where sweeping begins, and that hid a rise once before. This time the live heap was seen to be nearly level too.
**A node with room still grows.** The one without a cache is never swept, and gains about 1 MiB a minute, which is most of what the rule allows. Its live heap went only from
61 to 69 MiB in the run at twice the rate, so I take the rest for scraps, which stop at the line. No soak has been longer than an hour.
