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

The packages are 69 MB (archive and .deb) and 75 MB (image), and the stripped binary is 208 MB. That was a build with several of our crates at a low level of optimisation. Link-time optimisation has not been tried.
