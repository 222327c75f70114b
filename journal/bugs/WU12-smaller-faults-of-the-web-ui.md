# WU12: Smaller faults of the web UI

- **State:** partly fixed
- **Test:** `web/e2e/drafts.test.ts`, `storage.test.ts`, `senders.test.ts` and `stale.test.ts` for four of the fixes; none for the open ones

Independent testing found these beside WU1 to WU11.

| fault | state |
|---|---|
| After Save, Escape no longer closed the dialog | Fixed. The focus had left the disabled button, so a shortcut took the key. Shortcuts now rest while any dialog is open |
| After a conflict, the retention's "Change it" failed until the dialog was cancelled | Fixed. It is disabled, and the dialog says what to do |
| Enter did nothing in the form for mutes; Patterns showed the note on mutes twice | Fixed |
| Cut labels of bars had no tooltip; one NULL level had errors drawn in green | Fixed, without a test |
| A partial page can say "0 logs" above its rows | Open. The count and the rows are two partial answers, and the page says that counts are too low |
| For `http.route = 'x'`, SQL suggests `logs.resource`, and an error at a statement's end has no line | Open |
| Replacing the SQL editor's text logs a violation of the content security policy | Open |
