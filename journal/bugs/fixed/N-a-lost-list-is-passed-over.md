# N: A lost list of ids is passed over for a fault of any segment

- **State:** fixed
- **Found by:** a reviewer of 831e09a, by reading
- **Test:** `a_lost_list_is_not_passed_over_for_a_segment_that_lies_elsewhere`, which fails with the old rule, and `a_lost_list_whose_segment_is_unreadable_stops_no_write_for_long`

## How it showed
In a test of `dedup`. Both copies of a list were lost, and a segment of another kind gave errors for 20 s. The ids beneath the list were then taken for new, so their retries would be doubled.

## Cause
A list is passed over if its making waits for a segment that cannot be read. Any unreadable segment was taken for that one.

## Fix
The search for a lost list's segments notes those that hold it up: no sound list has them. Only such a segment, of an age that the list may have, counts (`dedup/src/index/troubles.rs`).

## Cost
Writes that the list might know get a 503 until it is made again, as they do without the second fault.

## Review
A second engineer read it, and found that [a 503 still counted against a segment](N-a-lost-list-takes-a-503-for-an-error.md).
