# WE2: In the SQL editor, Enter takes a completion

- **State:** fixed
- **Test:** `web/e2e/omissions.test.ts`: "in the SQL editor Enter begins a line, and only Tab completes"

Independent testing typed `AS n`, Enter, `FROM logs` at a person's pace, and got `AS nameFROM logs`.

**Cause.** CodeMirror binds Enter to the first completion. It ignores that key for 75 ms, and earlier tests filled the editor at once.

**Fix.** Its keys are bound without Enter. `selectOnOpen: false` was turned down, since Tab would then need an arrow key first.

The test failed in Chromium before the fix, and passes after it.
