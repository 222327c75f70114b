# WE9: Small faults of charts, exports and the range picker

- **State:** fixed
- **Test:** `web/e2e/omissions.test.ts`: "a negative bar lies left of zero, and a bucket of durations has its unit", "on a phone, the names of groups and of rules have room"; `web/src/time/range.test.ts`

Found by independent testing.

| it showed | fix |
|---|---|
| A stale answer's CSV had the plain name | The button is given the answers, and not one flag of them. The name has `-stale` |
| Negative values were drawn as positive bars | Bars start at zero, which lies where the least value needs it |
| `bucket(duration)` was labelled in nanoseconds | Labels use their column's unit, without rounding, so that no two read alike |
| The picker took November 31, and refused `9:00` | A date must read back as itself, and an hour may have one digit |
| On a phone, four measures left no room for names | Names keep 12 characters, and the chart scrolls |

The browser tests failed before the fix, each at its first assertion, and pass after it. The picker's cases were run only after it.
