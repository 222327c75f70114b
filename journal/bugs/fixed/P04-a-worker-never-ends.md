# P04: A test of shuffles waits in vain for the workers to end

- **State:** fixed
- **Test:** `sql::shuffles::a_node_that_shuffles_everything_starts_no_shared_worker_while_it_is_alone`

## How it showed
`sql::shuffles::every_node_reads_a_slice_and_the_answer_says_so` failed once on a busy machine, with a worker left at its end.

## Cause
With `--shuffle-above 0` every statement is to count as large, but one did so only once its node knew of a peer. If the test's first statement came sooner, it started a shared worker,
and an idle node keeps one of those for good. This was found by reading. Without the fix, the new test is left waiting for such a worker. The failed run's logs were not kept.

## Fix
With that flag, a statement gets a dedicated worker whether or not there are peers. The old test is unchanged.

## Cost
None.

## Review
A second engineer ran the test that had failed 20 times, four at once on a busy machine. It passed each time.
