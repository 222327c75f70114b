# TK4: The Alerts page, left open, never shows a rule that was saved since

- **State:** fixed
- **Test:** `web/e2e/open.test.ts`: "the list of rules follows what others save", "a dashboard follows what others save, and says when it cannot"

## How it showed
Independent testing found it. Release 0.2 has it too. While the page was open, someone else saved a rule. It and an older one began to fire. The page turned the older one to `firing`, and had no trace of the new one.

## Cause
The states were read every 10 s, and the rules once. A dashboard had the same mistake: its panels refreshed, and its document did not.

## Fix
Both views read their documents every 10 s, and say so if that fails. They do not while they show a draft: "Save" would turn into "Save it anew" under the pointer, and one click would undo a deletion that its author had not seen. A save finds any conflict, as before.

## Cost
One more listing every 10 s for each such tab that is visible. Rules and states are two requests, so an edit can take one more round to show in both.

## Checks
Each test was seen to fail before the fix. The outside script holds after it.
