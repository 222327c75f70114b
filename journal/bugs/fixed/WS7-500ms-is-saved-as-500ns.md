# WS7: A rule's limit of `500ms` is saved as 500 ns

- **State:** fixed
- **Test:** `web/e2e/drafts.test.ts`: "a limit on a duration has a unit, and one that cannot be read is refused"; `web/src/alerts/limits.test.ts`

Found by independent testing.

**Cause.** In an input of the type `number`, Chromium drops the letters as they are typed. `5k` and `2%` were cut in the same way.

**Fix.** The limit is text, and all of it must be read or the form is not sent. A unit is taken only if the first measure is of a span's duration. A bare number there is shown with its meaning, and the list has units.
Under a key such as `took_ms` a unit is refused, since the page does not know the key's own. Asking the server for the measure's unit would take a search for each rule of the list.

The test failed in Chromium before the fix, and passes after it.
