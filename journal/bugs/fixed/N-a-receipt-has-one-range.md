# N: A request whose records lie over a retention apart can be doubled in part

- **State:** fixed
- **Found by:** a tester of c796b1d, by reading
- **Test:** `two_tries_are_both_known_though_a_record_between_them_was_refused`, whose first order failed on 831e09a as a known issue

## How it showed
In a test of `dedup`. A first try stores a request's oldest log, and refuses two that are too new. When a second comes, the first two are too old, and it stores the third.
The retention is then raised, and a third try stores the first log again.

## Cause
A receipt is one range of times. It cannot hold both tries without the log between them, which would then be lost. So it keeps the later try's.

## Fix
A receipt can have a second, earlier range (`dedup/src/receipt.rs`). A recovery forgets the id if a lost file may have held rows of either. The old range is still that of the latest rows, so an earlier release, which drops the new one, knows less and loses nothing.

Of three ranges the oldest is forgotten. Its rows expired more than a retention and a day before the third try, so with the default grace they are gone for good, and no try can store them again.

## Cost
16 more bytes for the id of every request and block in the leader's memory.

## Limits
With a `--grace` that is longer than the retention and a day, three tries that far apart, a longer retention and a fourth try could still double the first one's logs. That became [KN36](KN36-a-receipt-forgets-its-third-range.md).

## Review
A second engineer found the new test stricter than the known issue, and retried requests across steps of the clock, recoveries and a raised retention on real nodes. Each record was there once, but so it was on 831e09a: only the unit test reaches a second range.
