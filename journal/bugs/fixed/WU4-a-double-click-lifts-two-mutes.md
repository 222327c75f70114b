# WU4: A double click lifts two mutes

- **State:** fixed
- **Test:** "a typed name is trimmed…" in `web/e2e/senders.test.ts`

Found by independent testing. The next row moved under the pointer, and took the second click. A very quick double click on Reject made two mutes.

**Fix.** Both buttons ignore a second click, by the function that Save already used.
