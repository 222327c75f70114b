# The time of a rebuild

**Problem.** `sql` took almost five minutes of a nine-minute build, and any change to `catalog`, `store` or `scan` rebuilt it. The aim was under two minutes for such a change.

Measured on an idle machine of 32 cores (AMD EPYC), at the release profile, by `cargo build --release --workspace --bin stratum --timings`.

| step | what it gains alone | runs |
|---|---|---|
| The dialect in a crate that depends only on `kernels` | A change to `catalog` no longer waits for the dialect's 285 s. The rebuild takes 148 s (139 to 152). The rebuild before it was not timed in this run | 3 |
| One `dyn` visitor for the syntax tree | The dialect takes 61 s in place of 285. That is off a first build, and off any change to the dialect. It gains nothing for a change to `catalog` | 1 of each |

sqlparser's walk is generic over its visitor, and we had 38 visitors and closures. `dialect::walk` puts each behind one type, and a lint forbids the direct calls. We expected a half, by the share of the machine code, and got four fifths.

**The aim is missed by 28 s.** The fastest of the three rebuilds, in seconds:

| crate | starts | takes |
|---|--:|--:|
| `catalog` | 0 | 26 |
| `scan` | 14 | 23 |
| `sql` | 24 | 20 |
| `worker` | 28 | 24 |
| `api` | 36 | 83 |
| the binary | 120 | 19 |

The bottleneck has moved to `api`.
