# N: A test of shuffles now and then signals a worker that has already done its part

- **State:** fixed
- **Test:** `sql::shuffles::an_answer_is_whole_though_a_worker_or_its_node_dies_or_pauses`

## How it showed
On a busy machine the test failed once with "SIGSTOP cut nothing short". The answer was right, but no shuffle had failed, so the run proved nothing.

## Cause
The test signals a worker once that has used a second of CPU, and looked every 100 ms. A worker's whole part took 1.5 s, on up to eight threads, so it could be done 60 ms after it became busy.
Those times were measured in a run that passed. The failed run left no record of when its signal came.

## Fix
The test was wrong, and not the server. It now looks every 5 ms, on a thread of its own, and its statement takes two thirds more CPU. The signals, when they are due, and every assertion are unchanged.

## Cost
None.

## Review
A second engineer read the change, and found the cause plausible and the new test as strict. The race is narrowed and not closed: the test can still fail falsely, but never pass falsely.
