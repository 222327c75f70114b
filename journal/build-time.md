# The time of a rebuild

**Problem.** `sql` took almost five minutes of a nine-minute build, and any change to `catalog`, `store` or `scan` rebuilt it. The aim was under two minutes for such a change.

Measured on an idle machine of 32 cores (AMD EPYC), at the release profile, by `cargo build --release --workspace --bin stratum --timings`.

| step | what it gains alone | runs |
|---|---|---|
| The dialect in a crate that depends only on `kernels` | A change to `catalog` no longer waits for the dialect's 285 s. The rebuild takes 148 s (139 to 152). The rebuild before it was not timed in this run | 3 |
| One `dyn` visitor for the syntax tree | The dialect takes 61 s in place of 285. That is off a first build, and off any change to the dialect. It gains nothing for a change to `catalog` | 1 of each |

sqlparser's walk is generic over its visitor, and we had 38 visitors and closures. `dialect::walk` puts each behind one type, and a lint forbids the direct calls. We expected a half, by the share of the machine code, and got four fifths.

Those two missed the aim by 28 s. The fastest of the three rebuilds, in seconds:

| crate | starts | takes |
|---|--:|--:|
| `catalog` | 0 | 26 |
| `scan` | 14 | 23 |
| `sql` | 24 | 20 |
| `worker` | 28 | 24 |
| `api` | 36 | 83 |
| the binary | 120 | 19 |

## Then `api`

It has only 6 MB of machine code. `-Ztime-passes` put more of its time in checking types than in LLVM. These are single runs of that crate alone, at opt-level 3, on a machine with a load of 30 to 55, so only the large differences count.

| | checking types, s | all of it, s | processor, s |
|---|--:|--:|--:|
| before | 59 | 151 | 471 |
| the engine's futures boxed (the crate had also gained three inputs) | 54 | 136 | 436 |
| and its `Planner` behind `dyn` | 20 | 99 | 252 |

**The wrong guess** was that the futures were too deep. Boxing them gained little. A probe then found the cause: 20 generic functions, each of which asks whether a future that holds one type is `Send`.

| the future holds | seconds for each proof |
|---|--:|
| `Engine` | 4.5 |
| `Planner`, which is in it | 3.2 |
| `QueryOptions`, by way of `Execution` | 1.2 |
| `Resources` | 0.7 |
| `Ingester` | 0.5 |
| `Catalog` | 0.2 |

The proof walks every type that DataFusion's session can reach, and is evidently not kept between functions. `dyn … + Send + Sync` ends the walk.

**The aim is still missed.** A third off `api`'s 83 to 94 s promised about 120 s. But on a1cad437, on another idle machine of 32 cores, one rebuild was stopped at 170 s and the next took 166 s.
The machines differ, and `api` had gained the new inputs, so that does not show what this step gained. Next are `Resources` behind `dyn`, the 22 s in which `api` collects its generic instances, and a crate of their own for the inputs, which need no engine.
