# TR8: A search with a path and a division cannot be run in the web UI

- **State:** fixed
- **Test:** `web/src/records/steps.test.ts`, "a path's slash and a division's make no regular expression"

Found by independent testing. `http.route:/pay | stats count_if(level:error) / count()` worked on the command line, and failed in Explore and on a dashboard.

**Cause.** The page cuts a search into steps itself, to edit them. [LG11](LG11-a-path-and-a-division.md)'s fix changed only the server's parser.

**Fix.** `regexAt` has the same rule. It is still a second definition: the page edits text as it is typed, and cannot wait for a node at each key.

The test fails without the fix.
