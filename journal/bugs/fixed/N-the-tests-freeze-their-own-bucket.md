# N: The tests freeze their own bucket, and blame the server for the outage

- **State:** fixed
- **Found by:** CI, on 79a50df
- **Test:** `process::tests::starting_a_child_leaves_our_memory_alone` in `lab`

## How it showed
`faults::every_promise_holds_under_the_faults_of_seed_1` broke `HonestCause`: all three nodes gave a 503 that said the bucket had not answered a GET, while no fault of the bucket was on record.
That run's logs were not kept. Of three runs of the whole suite on 79a50df, on a busy machine, one broke the same promise with the same seed, one broke `QueryStatus` in all three fault tests, and one failed 37 other tests with "Too many open files".

## Cause
The bucket really was silent. All end-to-end tests share one process, which also holds their stand-in buckets and proxies. That gave two outages which no judge knew of:
- Each start of a node forked that process, of 3 GiB, to set `PR_SET_PDEATHSIG`. A fork holds the lock of the address space. By their kernel stacks the stand-ins' threads spent up to three times as long waiting for that lock as running or runnable.
- Nodes open new connections when a GET is late, and each takes three descriptors in that process. It was seen to hold 19,952 of its 20,000. At the limit a stand-in accepts no connection.

## Fix
The fault was the test rig's. A child is started without a fork, and a shell ends the children of a parent that dies. Each fault test runs in a process of its own, still side by side with all the others.
Their seeds, load, timing, limits and judge are unchanged.
In the next run of the suite, as busy, the stand-ins hardly waited for the lock, no process held over 5,400 descriptors, and all tests passed, in 300 s where they had taken 375 to 430.

## Cost
None. A parent that is killed in the instant between starting a child and noting its id leaves that child running.

## Review
A second engineer found the fault tests as strict as before: their arguments and the checker are untouched, and ports are locked across processes. Only the inner run's `1 passed` passes the outer test, so a panic, a crash or a wrong name fails it. A hang still hangs it, now without output.
With a node paused, `kill -9` of the inner process failed the test, and neither that nor a kill of the outer left a process running. A wrong process could be killed only if its id were used again in the instant between a parent's death and the shell's `kill`. Children stay if that shell is killed before their parent.
