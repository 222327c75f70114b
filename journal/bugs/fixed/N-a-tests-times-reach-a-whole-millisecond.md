# N: A test fails when its logs' times reach a whole millisecond

- **State:** fixed
- **Found by:** the test suite, on ab87992
- **Test:** `durability::new_nodes_with_empty_disks_have_all_that_killed_nodes_acked`

## How it showed
A batch that was sent again was counted as "taken for retries", where the test wants a plain 200.

## Cause
The test's logs lie a nanosecond apart, over about 17 µs from `now()`. That left only 8 µs before a whole millisecond. So in about one run of 100, some batches lay within a microsecond of one, where a match is not certain and the node must say so.
The failed run's times were not kept. The cause was worked out from the rule.

## Fix
`now()` leaves 98 µs. The test's faults, requests and assertions are unchanged.

## Review
A second engineer showed the cause on a real node, and found the changed test as strict. Before the change it had failed 2 of 96 repeats.
