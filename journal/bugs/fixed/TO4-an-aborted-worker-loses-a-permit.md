# TO4: Slow regex searches in a burst of writes leave a node whose queries time out

- **State:** fixed
- **Test:** `run_queue::tests::a_worker_that_is_stopped_while_it_waits_for_a_core_leaves_its_task_to_another`
- **Caused by a fix:** e85e5784

## How it showed
Independent testing ran four slow regex searches beside 48 writers for 12 s, on one node with two cores. Small queries still got a 504 on the idle node 115 s later, while `/ready` gave 200. It broke 3 of 3 runs, and e4404e80 held 2 of 2.

## Cause
By reading: `Ready::work` in `scan/src/run_queue.rs` forgets its permit, and then waits for its turn. If the extra worker of `long_poll::step_aside` is aborted there, its task stays queued without a permit.

## Fix
The permit is kept across the wait, and forgotten inside `poll`. The tester's script then held, in its one run.

The test fails without the fix.
