# WS13: A panel does not say what it leaves out

- **State:** fixed
- **Test:** `web/e2e/omissions.test.ts`: "a panel says what it leaves out"

Independent testing found panels that skipped 15 values, or showed 1,000 of 24,000 rows or 30 of 50, without a word.

**Cause.** The notes were written in Explore's own view.

**Fix.** That of skipped values is shared. A panel also says when its answer has `more` or a `next`.

The test failed in Chromium before the fix, and passes after it.
