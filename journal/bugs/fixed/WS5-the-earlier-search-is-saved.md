# WS5: The earlier search is saved, and not the one in the box

- **State:** fixed
- **Test:** `web/e2e/drafts.test.ts`: "a search that is typed and not sent is the one that is saved"

Independent testing typed a search without Enter and saved it, as itself, as a panel and as a rule. Each had the search before it.

**Cause.** Every control sends what was typed by changing the address. The bookmark changes none.

**Fix.** It sends the text before it opens. Saving it unsent was turned down: the results behind the dialog would be of another search.

The test failed in Chromium before the fix, and passes after it.
