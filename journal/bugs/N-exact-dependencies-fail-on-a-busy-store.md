# N: `/api/dependencies` fails on a few million spans

- **State:** partly fixed; the rest is [a stated limit](../../docs/jaeger.md#dependencies), as KN64
- **Found by:** an independent test
- **Test:** of the part that is fixed, `tests::traces::calls_are_counted_as_a_join_counts_them_however_few_spans_fit_in_memory` in `stratum-query`

Store a million traces of four spans, and ask a node with `--memory 512MiB` for `/api/dependencies`. It was a 400 for memory, or a 504. With `2GiB` it took 14 s on a busy machine.
Release 0.1 gave an estimate. `sample=true` still does, but neither Jaeger's UI nor Grafana can add that.

## Cause
The exact count was one SQL statement of three scans and two joins, on ids as text.

## Fix
Calls never cross traces. So the node partitions the spans by trace, at 48 bytes each, and scans again for the partitions that did not fit (`query/src/traces/calls.rs`). Memory no longer refuses it.

## Still open
It can still run out of time. That store, on that node, was answered exactly in 23 to 26 s in three tries of five, within 273 MiB; the other two got a 504. The machine had a load of 200, and the build little optimisation, so the true limit is not known.
Most of the time went to reading ids back from hex, and to touching the rows of other partitions, which has since been cut. Beyond 50 million spans, two minutes of Kestrel, it is refused. That would take counting calls as files are summarized.
