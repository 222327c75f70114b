# N: A statement over Flight SQL can outlast the limit on a query's time

- **State:** fixed
- **Test:** `flight::session::tests::the_calls_for_one_statement_share_its_deadline`; `flight::handle::tests::only_a_call_that_follows_soon_is_charged_for_the_earlier_ones`

## How it showed
In a check from outside, seed 56014: under a crowd and a throttled bucket, seven statements ended after 14.2 to 16.8 s, where the limit was 12.
In a small case with a limit of 5 s, preparing a statement waited 4 s for a paused leader, and reading it took 5 more. 62a37f9 does the same.

## Cause
A driver makes several calls for one statement, and each had a deadline of its own.

## Fix
A prepared statement's handle and a ticket carry the time that the earlier calls took, and the next call has only the rest (`api/src/flight/handle.rs`). That is a duration, so the calls may go to different nodes.
The client's own pauses between calls do not count. A handle or ticket that is used over 20 s after it was given has the whole limit again, since a prepared statement may be run many times.

The small case was run again on two real nodes with the ADBC driver. The statement ended after 5.0 s, and on 646a48f after 10.1 s.

## Cost
Handles and tickets end in an SQL comment, which a node of an earlier release skips. Each execution in the first 20 s of a prepared statement is charged for its preparation.

## Review
A second engineer could not break it. By the code, a forged handle can only claim that no time was spent, which is what a new statement gets. On real nodes, a ticket that was read 21 s late was answered.
A node of 646a48f read this build's tickets, and the reverse, also where the SQL ended in a semicolon or a comment. The case that first showed the bug holds.
