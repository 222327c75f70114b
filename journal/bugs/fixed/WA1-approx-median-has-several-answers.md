# WA1: `approx_median` gives one snapshot several answers

- **State:** fixed
- **Test:** `sql::scripts::expressions`

Found by independent testing. Of 60,000 spans, 51% took 2 ms and the rest 8 s. Asked 16 times for one snapshot, `approx_median` gave 16 answers from 2 ms to 680 ms, and so did `approx_percentile_cont_with_weight`.

**Cause.** Only `approx_percentile_cont` had been replaced by counts of rounded values. Its two relatives were still DataFusion's t-digest, which interpolates and depends on the order of batches.

**Fix.** All three are one function in `scan/src/aggregate/percentile.rs`. The weighted one sums each rounded value's weights exactly, as `sum` does, since plain sums of floats would again depend on the order. To refuse the two would have been shorter, but would have broken statements that work.

**Cost.** A negative weight is now an error. Nodes of this release and the last do not share the work of a query, since their partial states differ.
