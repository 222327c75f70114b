# WE3: A click on a header sorts later results too

- **State:** fixed
- **Test:** `web/e2e/omissions.test.ts`: "a click on a header does not sort the next statement or search"

Independent testing sorted a table by name and then charted a statement with `ORDER BY n DESC`. Its 200 bars of 2,998 were chosen by name.

**Cause.** `sort=` stayed in the address.

**Fix.** `changed`, through which every step goes, drops it when the search or the statement changes. Dropping it in the Run button and the search box would have missed the chart's controls and the hints.

The test failed in Chromium before the fix, and passes after it.
