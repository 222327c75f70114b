# N: A lost list of ids is passed over while one of its segments gets no answer

- **State:** fixed
- **Found by:** a tester of the fix of [lost lists](N-a-lost-list-is-passed-over.md), by reading. It was not tried on real processes
- **Test:** `a_lost_list_waits_for_a_segment_that_gets_no_answer`, which fails without the fix

## How it showed
In a test of `dedup`. Both copies of a list were lost, and reads of a segment beneath it got a 503 for 20 s. The list's ids were then taken for new.

## Cause
A look-up holds no timeout, 503 or gateway's reply against an object. The search for a lost list's segments did, if the bucket answered another read.

## Fix
It follows the same rule (`dedup/src/index/relisting.rs`).

## Cost
Writes that the list might know are refused for as long as that lasts.
