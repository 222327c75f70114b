# TW4: A long preview misses firings of a rate, a sum or many groups, and says that there are no more

- **State:** fixed
- **Test:** `alerts::a_long_preview_of_a_rate_or_a_sum_finds_each_burst` end to end, and `tests::judging::a_long_preview_reads_many_groups_in_smaller_parts_or_says_that_it_could_not`
- **Caused by a fix:** that of [WS16](../WS16-small-faults-of-alerts-and-storage.md), which promised more than it did

## How it showed
Independent testing compared 670 previews with an evaluator of its own.

| it missed | cause | fix |
|---|---|---|
| A burst of one of 45 services, in a week | An eighth of the range had over 100,000 steps and groups. That search was refused, in silence | A refused part is halved. If the range is not read to its end, `more` is true |
| Bursts of `count() / 300` | Adding steps and taking them out again left a remainder above the limit | Sums are whole multiples of 2^-32. A window within their error of a limit is judged by its own search |
| `sum(v)` below 1 | A window without rows counted as 0 | It has the measure's own value without rows, which for a sum is none |

## Cost
More searches for a range with many groups, within the same 5 s.

## Checks
The outside script is broken on 9b607ce3, with the same inputs as the first test.
