# WS4: The Retention page takes `6m` for six minutes

- **State:** same as KN82
- **Test:** `web/e2e/storage.test.ts`: "a lone m is refused, and a change cannot undo someone else's"

Independent testing found it in a browser. The page now shows the refusal of [the API](KN82-6m-is-six-minutes.md). It was not run against 0.2.0, and there is no outside script.
