# TR10: Where `fields` chooses a rule's measure, its page draws another

- **State:** fixed
- **Test:** `web/src/alerts/limits.test.ts`, "whether %s judges a duration"

Found by independent testing. A rule on a p99 fired, while its chart drew the count far below the limit, and the field Above refused `250ms`.

**Cause.** The chart and the limit's unit each took the first measure as it was typed.

**Fix.** Both ask `leadingMeasure`, which follows the last `fields` step.

Four cases of the test fail without the fix. The chart itself has no test.
