# N: Rows keep a log without a time that ids would leave out

- **State:** fixed
- **Test:** `selection::tests::by_rows::a_stored_log_without_a_time_is_not_spent_on_a_twin_that_is_kept`

## How it showed
The id window's property test failed once in 2.3M cases. Store `a@1001 e@0 d@2000`, `e@0 e@0 a@1001` and `d@2000 b@1002`, let their ids expire, and send `e@0 e@0 e@0 d@2000 b@1002`. Ids would leave out the third `e`, and rows kept it: a double.

## Cause
Pairs show that two `e`s are stored. Those were given to the first two twins before any verdict was known. Their run has no identity, so they were kept, and no copy was left for the third.
[The fix before](N-one-row-cancels-two-logs-without-a-time.md) had only changed the order in which copies were given out ahead.

## Fix
Nothing is given out ahead. Pairs now yield a count for each line, as rows do, and one loop spends both kinds as the verdicts are applied.
