# WE6: An attribute of -5 is exported as `'-5`

- **State:** fixed
- **Test:** `web/e2e/omissions.test.ts`: "a negative number is exported as a number"

Found by independent testing.

**Cause.** The guard against formulas spared numeric columns, but an attribute's column is text.

**Fix.** It also spares a cell that is wholly a negative number. `+49123` keeps its guard, since a spreadsheet would drop the sign of a telephone number.

The test failed in Chromium before the fix, and passes after it.
