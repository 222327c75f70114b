# Packages

Installing took a compiler, or copying a binary and writing its unit by hand. The Dockerfile and the Kubernetes manifests had never been run, and the schema check that the manifests passed checks nothing in a `kind: List`.
So the rule for each package was that a test must run what is shipped.

| decision | the other option | why |
|---|---|---|
| Pack the binary that is already built | `cargo-deb`, or a build in a container | A second build costs an hour of CPU. The three tests take about 30 s, side by side |
| `dpkg-deb` over a tree of five files | `cargo-deb` | Nothing to compile or install |
| An image `FROM scratch`, with the builder's C library | A distroless base | No base image could be pulled where we test. The price: a fix to the C library needs a new `make dist`, and scanners see no package list |
| The .deb starts nothing | Debian's habit of starting it | A first start would create a store in a folder, before the user has named a bucket |
| Test the chart on a real API server | Offline schemas | It also checks ranges, references between fields and Pod Security. The test plants three faults, and each is refused |
| `make test-chart` apart from `make test` | One target | Only conda-forge packages the server. CI runs both |

There is no kubelet, so no pod has run. In its place the test starts the binary with each container's arguments and variables, as the server holds them.

## Link-time optimisation

The packages are built with thin LTO, one code generation unit, and the crates that parse and plan SQL optimised for size. Those three were changed together.
The two builds of one commit were timed in turn, three times each, on a quiet virtual machine of 32 cores (AMD EPYC):

    stratum-lab bench --benchmark dense --scale 0.005 --cores 16 --duration 20s --engineers 100 --check-each 1 --alone 24 --settle-max 25s --short-lifetimes false

| | release, stripped | packages |
|---|--:|--:|
| the binary | 223 MB | 155 MB |
| building from nothing | 553 s, with the lab | 657 s |
| CPU to load and merge a record, µs | 19.0, 16.4, 16.2 | 15.7, 14.9, 15.5 |
| worst everyday p99, ms | 510, 425, 477 | 437, 484, 424 |

No checked answer was wrong. Writes gain about 5%, and queries nothing that shows. That pays for packages, but not for the builds that tests wait for.

**The aim of 90 MB is missed.** Of 168 MB of machine code in the release build, 37 are copies of sqlparser's generic code. Fat LTO, and one walk of the syntax tree for all of `dialect`'s visitors, have not been tried.
Tokio's `test-util` is in the packages too, because SlateDB turns it on.

## The first runs from a fresh clone

Each was run once, at commit 1c871104, at the lowest priority on 16 cores that other work kept busy.

| | wall | CPU | result |
|---|--:|--:|---|
| `make dist` | 18 min | 99 min | A binary of 167 MB; an archive and a .deb of 59 MB each, and an image of 64 MB. The .deb's binary ran the demo and the guide |
| `cargo install --locked --git file://…` | 15 min | 148 min | A binary without the web UI |

A binary without the UI said so only to a browser, so it now logs that at its start too. `cargo tree` shows no test-only feature in the package but Tokio's, and SlateDB's `fail-parallel` with its fail points off.

`make demo` now builds only the server and the lab. It still passes `--workspace`, so that the dependencies have the features with which `make test` will want them. The time saved was not measured.

Following the manual as a new user found three mistakes that no test could, since no test runs its examples: the first example of retention rules failed for want of `--url`, the runbook spelt `--role` as `--roles`, and the guide's key for people could not save a dashboard.

Both commands were run once more at 24e027ac, on 20 cores that were far busier. `make dist` took 39 minutes and 91 of CPU. Its binary had 167.6 MB, the archive 59.5, the .deb 59.4 and the image 64.3, before the journal was added to them.
`cargo install` shared that build's profile and folder, so it only compiled two crates and linked, in 37 minutes of CPU. Its binary stored and found a line. The archive then went through [the whole guide](new-user.md).
