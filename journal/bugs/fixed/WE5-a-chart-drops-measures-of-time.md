# WE5: A chart leaves out measures that are no numbers, unsaid

- **State:** fixed
- **Test:** `web/e2e/omissions.test.ts`: "a chart names the measures that it cannot draw"

Independent testing charted `count(), min(time), max(time) by service`, and saw only the count.

**Cause.** The layout keeps the numeric measures, and nothing looked at what remained.

**Fix.** The chart names every column that its layout does not use, in Explore and in panels. A bar for a time was turned down, since it has no zero.

The test failed in Chromium before the fix, and passes after it.
