# A quicker CI, and the split of `api`

## The problem

`make test` took 33 minutes, and did everything in turn: tools, Clippy, the build, each test binary, the browser and the chart. Nobody had timed a stage. Tests ran without debug assertions or overflow checks, and the upgrade from the last release was skipped. The last third of a build was `api`, of which 48 files imported each other in a circle.

## The split

| crate | its state | waits for |
|---|---|---|
| `http` | `Node`: keys, the audit trail, the catalog and the ingester | `query` |
| `inputs` | `Node` | `http` |
| `query-http` | `QueryNode`, which adds the engine and the budgets | `http` |
| `query-api`, `jaeger` | `QueryNode` | `query-http` |
| `api` | `AppState`, which adds what alerts keep | all of them |

- **A state for each crate, and no generic routes.** A `routes<S>()` that took any state would be compiled in `api`, where it is called, which is the work that was to move. So the router takes one state after another, as axum's `with_state` does.
- **`query-http` was not planned.** Without it `jaeger` waits for `query-api`, and `api` for both, one after another.
- **`inputs` still depends on DataFusion, through `http`.** `From<QueryError> for Failure` must live with one of the two types, and `QueryError` converts from DataFusion's errors in `scan`. To free it, that enum must first leave `scan`.
- The audit writer stores its events through the OTLP handler, which lies above it. It is now handed that handler.

What the split gains for a rebuild was **not measured**: the machine was never idle. The crates are seen to compile side by side.

## The stages

| choice | why, and what lost |
|---|---|
| Assertions and overflow checks by two variables, with a `"*"` override that keeps them off for dependencies | A profile of its own would compile every dependency again. With only the variables, `make test` would leave a slow binary in `target/release` for someone to time. So the tests' programs go to `target/checked`, and share Cargo's build folder |
| The last release is built from the history at opt-level 1, in its own folder | In the shared folder it would reuse the dependencies, but wait for the main build's lock, and then compete with the fault runs |
| One pool of processes, by cargo-nextest | The checker's runs start first, and the catalog's simulations last. Each of those takes every core, and together they raised the load to 300, which no cluster under test should meet |
| The browser, the chart and the doc tests come after the Rust tests | They took 79, 34 and 49 s side by side, so overlapping them with the fault runs would gain little |

The first run had its dependencies cached, and shared 32 cores with other builds:

| stage | s |
|---|--:|
| the build; Clippy; the tools | 761; 585; 494 |
| 2,846 Rust tests | 1,097, with two that hung and were stopped |

A second build of our crates and their tests, with the tools, took 167 minutes of processor time, so no order of stages brings it under five minutes. Three of the catalog's seeded stories take over 2,500 processor-seconds each. Those two are what stands between this and 15 minutes.

## What the first run found

No assertion or overflow check fired. Ten tests failed or hung, each where two changes met.

- **Two scenarios never ended.** The first guess was a loop of refused commits, and a counter in that loop never fired. Call stacks showed the simulated ingester waiting for a leader in `files_overlapping`, which a cut retry now calls. The real ingester gives that 20 s, and the simulated one had no limit, while its bucket recovers only after the write returns. It now has the same limit.
- **Three seeded stories saw an event that they do not list,** "retry known only by rows", in 5 of 1,000 runs, with every invariant intact. It used to mean that a row's ids were gone, and had come to include any cut retry. It has its old meaning again.
- Two tests of readiness [found a real delay](sick-nodes.md#a-round-that-ended-just-too-early). One regular expression's refusal had lost its reason, two routes were missing from the manual, and one test did not expect a new warning.

## The first run after the query path was rebuilt

Eight redesigns landed within 50 minutes, most of them tested one rebase earlier. Three of 2,968 tests then failed.

- **The test of erasure waited for the secret to reach a disk,** where only the [local tier](homes.md) had put it. Dropping that condition would have left the erasure of the disk cache untested. So a third, small node now reads the secret, and then enough noise to spill its cache. The assertions are unchanged, and two second readers found it as strict.
- **A fault run broke `Settles`, and a hostile statement met its deadline.** That run was a diagnostic one, lowered to the least priority on a machine with a load of 400. The checker's history shows the backlog at 2 when its time ran out, and at 0 in the last four readings. The cause was taken to be starvation, and neither test was changed. Both passed in the full run that followed.

**Sharing incremental build caches between worktrees by hard links is unsafe** while rustc's local ThinLTO is on. Links failed with "undefined hidden symbol" in several worktrees at once. The probable cause is that ThinLTO rewrites its cached files in place. With `-C lto=off` it did not recur.
