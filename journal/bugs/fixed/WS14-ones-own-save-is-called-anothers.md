# WS14: One's own save is called someone else's

- **State:** fixed
- **Test:** `web/e2e/drafts.test.ts`: "a save whose reply is lost is known as one's own", "after a conflict the other's rule can be loaded, and the error goes"

Independent testing dropped the reply to a save. It also found that an error outlived Cancel, and that the rule editor had no way to load the other's version.

**Cause.** A lost reply was taken for a failure, and any newer revision for another person's.

**Fix.** After a failure that leaves the outcome open, or a 412, the page reads what is stored. If that is what it sent, the save has worked. Deletes are settled in the same way. Both editors share one Cancel, which drops the draft and the error.

**What is left.** If that read fails too, "Add to dashboard" shows an error though the panel may have been added.

The tests failed in Chromium before the fix, and pass after it.
