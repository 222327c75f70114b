# TR9: A click on a table's header sorts `900ms` above `30s`

- **State:** fixed
- **Test:** `web/src/table/table.test.ts`, "a column of %s sorts as %j…"

Found by independent testing. A table of up to 1,000 rows is sorted in the browser, and a longer one by a `sort` step, which got it right. Release 0.2 has it too.

**Cause.** The browser knew numbers, but only in a column of nothing else, and no lengths of time.

**Fix.** It has the step's order: numbers, lengths of time, and then other text. The test's order is what a node gave for the same values.

Under a key with a unit, such as `took_ms`, a step sorts `5s` among the numbers. The browser puts it after them.

The test fails without the fix.
