# N: Tests wait for each other to start a node, so a fault lasts longer than it should

- **State:** fixed
- **Test:** `process::tests::a_child_that_is_slow_to_start_holds_up_no_other` in `lab`

## How it showed
`faults::every_promise_holds_through_each_accident` failed on 08b5599, at a load of about 160 on 32 cores: acknowledged records were gone after a mistaken retention.
That accident shortens the retention, may kill every node, and raises it again, all well within the grace of 40 s. By the leader's log this one lasted 62 s, so the records were dropped as the documents say.

## Cause
The five killed nodes came back 8 to 14 s apart, though each was ready within 6 s of its first line. One thread started the processes of all tests, one at a time, and forking the large process of the tests is slow on a busy machine.
In another test of that run, three nodes started half a minute apart.

## Fix
The fault was the test rig's. Each start now takes a thread that is idle, or makes one. The test's seed, load, timing and limits are unchanged.

## Cost
None.

## Review
A second engineer read the change, and found the pool sound. No thread of it ends, since its sender is always held by a caller or by the list, so no child is killed by its parent thread's death.
A thread serves one caller at a time, the lock is not held across a fork, and a failed start returns its thread too. There are never more threads than there were starts at once.
No fault test's assertions changed. Killed nodes now come back sooner on a busy machine, as the tests meant them to.
A child that is forked beside another holds copies of that one's pipes until its own `exec`, so a start can still be held up by another for that long. The failed run was not repeated for this review.
