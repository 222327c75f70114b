# N: A search for a trace's id lacks records whose expiry is disputed, and is not stale

- **State:** fixed
- **Found by:** a tester of the fix of [a leader that stays ahead](N-a-leader-that-stays-ahead-rejects-records.md), on real processes
- **Test:** `accidents::present::an_answer_is_stale_if_only_one_of_two_clocks_hides_some_of_its_records`. A real node without the fix said `"stale": false` in that case.

## How it showed
The bucket's clock went back by 15 days, under a retention of 10. A search for a trace's bare id without `from` lacked a log of 20 days ago, and was not stale. With an early `from` it was.

## Cause
Such a search began at the first time that its snapshot shows, so it never asked for a hidden one.

## Fix
While clocks disagree, it begins at the first time that either shows (`api/src/search/context.rs`).

## Cost
None.
