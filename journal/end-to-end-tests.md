# The end-to-end tests

**Problem.** Unit tests share their author's reading of the interface. So these were written from the interface alone, before the
server ran: real processes, the lab's S3, and clients that we did not write (the OpenTelemetry SDK, DuckDB).

## What the first runs found in the server
| seen | cause | cure |
|---|---|---|
| A three-way cross join with `timeout_ms: 200` was still spinning after two minutes. | DataFusion yields when it reads from a scan, and a timeout can only stop a task that yields. | Yield after each join ("Let a deadline stop a join"). |
| With that, joins whose condition drops every pair still ran past 12 s on a 500 ms deadline. My guess that one cure would do was wrong. | They loop without giving out a batch. | The condition itself looks at the clock. Such a join now stops at its deadline, though not sooner if its client leaves. |
| A result too large for a 2 GiB node was a retryable 429. | The memory pool ran out before the fixed 256 MiB limit. | The limit is at most half the pool. |
| An ingester with `--memory 512MiB` peaked at 633 and 656 MiB under 400 requests of 4 MB. | See "Charge a write's likely need before decoding it, and fit the threads to --memory". | After that commit, with the test unchanged: 343 to 431 MiB in seven runs. |

## And in the tests
- Jaeger's form drops a trace id's upper half if it is zero, and DuckDB reads our times to the nanosecond. The tests had assumed neither.
- Replacing a node's settings dropped its S3 endpoint and keys, so it kept asking the cloud's metadata address for credentials. The launcher now
  takes both from the store at every start.
- The whole TrainTicket day (172,721 logs, 328,848 spans) comes back exactly, but for 45 logs whose time overflowed in the source. Those are
  counted in `partial_success`. That run took 160 s on a crowded machine, so the test takes about 90 of its 4,483 traces.

## The launcher
- **Ports** are drawn outside the kernel's ephemeral range and locked by holding the same UDP port. Binding port 0 and letting go is simpler, but
  outgoing connections are given the same numbers, and a node that restarts under load could find its port taken.
- **Children die with the parent** because a shell holds their ids, and kills them when its pipe closes. `PR_SET_PDEATHSIG` would need a fork, which [stalls every stand-in bucket in the process](bugs/fixed/N-the-tests-freeze-their-own-bucket.md).
  It makes the lab Linux-only. Checked by hand with `kill -9` of the demo.

## The code that lost

- Joins that no deadline stops, and the limit on results that came too late: 1b0ae82, "Add the end-to-end tests".
- Yielding after each join, and nothing more: ca74035, "Let a deadline stop a join".
