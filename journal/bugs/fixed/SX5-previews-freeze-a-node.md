# SX5: Previews of a rule with many groups freeze a node

- **State:** fixed
- **Test:** `tests::judging::a_preview_holds_no_more_for_a_label_with_a_long_name`

## How it showed
Independent testing of commit 040acfe7. Eight previews held up writes for 20 s, and one with a long alias took 2,771 MiB.

## Cause
Answers were parsed, copied and judged on the threads that serve requests, with no meter or bound.

## Fix
A preview runs as a query, on SX1's compact answers, and its state has 32 MiB. `GET /api/v1/alerts` also left those threads, runs four at a time, and is charged to the budget for replies.

## Cost
None.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
