# N: A statement over Flight SQL can outlast the limit on a query's time

- **State:** open
- **Test:** none. Every reply is right, so only a timing shows it

## How it showed
In a check from outside, seed 56014: under a crowd and a throttled bucket, seven statements ended after 14.2 to 16.8 s, where the limit was 12.
In a small case with a limit of 5 s, preparing a statement waited 4 s for a paused leader, and reading it took 5 more. 62a37f9 does the same.

## Cause
A driver makes several calls for one statement, and each has a deadline of its own.

## Still open
No fix has been tried. A ticket could carry what is left of the first call's time. Set a timeout in the client.
