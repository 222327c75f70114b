# SQ12: A plain distinct count does not spill

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `large::tests::a_frugal_plan_whose_worker_was_killed_gets_a_smaller_pool`. It is of the new step, so it does not build without it. The case above was rerun on real nodes.

## How it showed
On a node of 512 MiB, `count(DISTINCT span_id)` of 2.4 million spans was often a 400 for want of memory.

## Cause
A `GROUP BY` asks its pool only after it has grown, and copies its groups to spill them. So the worker was killed before it had spilled, by both plans.

## Fix
If the worker of the plan for little memory is killed, the statement is tried once more with a quarter of the pool.

## Cost
A statement that is too large for any pool may be run a third time before it is refused.

## Review
A second engineer read the change, and did not run it. The test of attempts is as strict as before: it still names each attempt, and has the one that was added.
