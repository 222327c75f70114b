# WU3: A save undoes a colleague's range, refresh and variables

- **State:** fixed
- **Test:** "a save from a link with choices keeps…" in `web/e2e/drafts.test.ts`

Found by independent testing. Two people edited a dashboard from a link that had a range and a variable. The second was told that saving keeps both changes, and it undid the first one's.

**Cause.** A save laid the address's choices over the draft after the merge, so they were a second source of changes that the merge never saw.

**Fix.** The choices enter the draft when editing begins, and each later choice is an edit. The page shows the draft, and a save stores it as it is. So they merge, and clash by name, like all else.
