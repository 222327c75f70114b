# TT9: A table's header sorts `1e-05` as text

- **State:** fixed
- **Test:** `web/src/table/table.test.ts`, "a column of %s sorts as %j…"

Found by independent testing of TR9's fix. Python and Go print small doubles with an exponent, and the browser took only plain decimals for numbers.

**Fix.** It also takes an exponent, a plus sign and a leading point. The test's new case was not run without the fix.
