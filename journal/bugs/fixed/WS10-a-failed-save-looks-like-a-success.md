# WS10: Saving a deleted rule looks like a success, and drafts vanish

- **State:** fixed
- **Test:** `web/e2e/drafts.test.ts`: "saving a rule that was just deleted fails, and the draft can restore it", "drafts outlive a visit to another view"

Found by independent testing.

**Cause.** A draft and its error lived in the editor, which was shown only while the list had the rule. The refusal made the page read the list again, so the list replaced the editor, as it does after a success. Dashboards had the same fault.

**Fix.** `saved/drafts.ts` keeps the drafts of both outside their views, until they are saved or cancelled. A draft whose document is gone says so, and can be saved anew.
They are kept in memory, and the tab asks before it closes. The browser's storage was turned down, since a draft would then pass to the next tenant or person.

The tests failed in Chromium before the fix, and pass after it.
