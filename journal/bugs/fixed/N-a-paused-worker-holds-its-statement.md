# N: A statement waits out its deadline if its own worker is paused

- **State:** fixed
- **Test:** `sql::workers::a_statement_whose_worker_is_paused_starts_again`

## How it showed
By reading, in the search for why [a test of shuffles](N-a-test-of-shuffles-misses-its-worker.md) had timed out. The test confirmed it: without the fix, its client gave up after 120 s.

## Cause
A shared worker has 3 s for a step, and the workers of a shuffle ping each other. But nothing watched the dedicated worker that leads a statement, which may rightly be silent for minutes.

## Fix
The thread that watches the workers' memory also reads their state about once a second. It kills one that is stopped by a signal at five checks in a row, and the statement starts again as after any other kill.
Checks are counted and not timed, so a node that was paused together with its workers kills none. A worker that is only starved, or is held by a debugger, is left alone.

## Cost
One read of `/proc` a second for each worker. Off Linux, a paused worker is still killed only at its deadline.

## Review
A second engineer found no fault. A node that was stopped with its worker for 10 s, and continued half a second before it, killed nothing.
Workers were paused at six moments of a statement with 60,000 rows. Four were killed, and every answer had each row once. By reading, a statement starts again only while none of its answer has been passed on.
The test passed 20 times of 20 at a load of 60 to 140, and 15 times of 15 with three runs sharing one core.
