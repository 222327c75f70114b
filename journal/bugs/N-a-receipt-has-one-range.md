# N: A request whose records lie over a retention apart can be doubled in part

- **State:** open
- **Found by:** a tester of c796b1d, by reading
- **Test:** `known_issue_a_receipt_forgets_a_try_that_lies_beyond_a_record_which_both_refused`

## How it showed
In a test of `dedup`. A first try stores a request's oldest log, and refuses two that are too new. When a second comes, the first two are too old, and it stores the third.
The retention is then raised, and a third try stores the first log again.

## Cause
A receipt is one range of times. It cannot hold both tries without the log between them, which would then be lost. So it keeps the later try's.

## Still open
It takes logs without a uid that are over a day ahead, a retry that comes a whole retention later, and a third after the retention is raised.
A second range would cure it, at 16 more bytes for the id of every request and block in the leader's memory. That was not built.
