# N: `/api/dependencies` fails on a few million spans

- **State:** open
- **Found by:** an independent test

Store a million traces of four spans, and ask a node with `--memory 512MiB` for `/api/dependencies`. It is a 400 for memory, or a 504. With `2GiB` it takes 14 s on a busy machine, and a build with little optimisation has run out of its 30 s on 2.1 million spans.
Release 0.1 gave an estimate. `sample=true` still does, but neither Jaeger's UI nor Grafana can add that.

The exact count is one SQL statement of three scans and two joins, on ids as text (`jaeger/calls.rs`). Calls never cross traces, so it could be done a share of the traces at a time, or as files are summarized.
