# WE1: A link that is copied after a click gains records written after the search

- **State:** fixed
- **Test:** `web/e2e/expiry.test.ts`: "a link that is copied after a click gains nothing that was written after the search"

Independent testing opened the last 24 hours, clicked a service two minutes later, and copied a link. Once its snapshot had expired, 10,237 logs had become 10,292, and the note called the 54 newer ones late.

**Cause.** A rounded range ends in the future, and only the snapshot keeps that part empty. The link was cut at the time of the last request, which after a click is not when the snapshot was taken. The address bar's link was not cut at all.

**Fix.** Every answer has `until`: when its snapshot was first searched. It travels with the snapshot, through scopes and addresses. The one function behind all search routes answers a 410 by reading the newest snapshot up to `until`, and marks the answer, for which `Caveats` shows the note.

**Turned down.** Cutting `to` at every click needs no new parameter, but its bounds are not round, so each click would read the rows at the edge.

**What is left.** A row that a fast clock stamped after the search counts towards `until` only if it was on the first page. A copied link looks for such rows itself. "Open in SQL" has the rounded end in its text, so after the expiry it gains newer records; the note no longer calls those late.

The test failed in Chromium before the fix, and passes after it. It had 5 logs for 3. The 410 is given by the test, since a real expiry takes minutes.
