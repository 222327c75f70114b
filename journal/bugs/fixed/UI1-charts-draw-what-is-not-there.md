# UI1: Charts draw what is not there

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `web/src/table/chart.test.ts`; `web/e2e/figures.test.ts`. The browser's tests were seen to fail on c796b1d

## How it showed
Three bursts were drawn as an unbroken hour. Last week was drawn as 0 wherever this week had no rows, and a service that had vanished was not listed. An SQL chart that was grouped by a number drew one group's count as the whole. A bar said 0 for NULL and for 0.0004. Sparklines fell at their end.

## Cause
The web UI guessed the step from the times that had rows, and what was a count from a column's name. Last week was a left join. Rows of one label and time overwrote each other. A rounded range's end, which lies in the future, was taken for time without rows.

## Fix
`/table` states `roles`, `step_ms` and `all_groups`, and every search `stats.now`. A chart has each step of the elapsed range. A count is 0 there only if no step can have dropped its group, and any other line breaks. SQL states no step, so its points are not joined. Its leading numbers become labels until every row has a point of its own, or else the chart is refused. Last week is a full join, unless the steps drop groups or do not divide a week, which the view then says. Sparklines, those of patterns too, scale a step by the part of it that has happened, and break where they have no value.

## Review
A second engineer compared 400 random tables, with their `roles`, `step_ms` and `all_groups`, with counts of their own, and all agreed. Last week [failed for some pasted lines](N-a-pasted-line-stops-its-tail.md).
