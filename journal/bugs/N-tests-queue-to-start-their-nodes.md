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
