# WE8: Errors name the wrong cause

- **State:** fixed
- **Test:** `web/e2e/omissions.test.ts`: "a failure's advice names its cause", "a mistake in SQL is told in words", "a stale answer's file is named so, and a failed export is forgotten at the next search"

Found by independent testing.

| it showed | cause | fix |
|---|---|---|
| A proxy's 502 as "a bug in Stratum" | Advice was chosen by the status alone | An answer that is not Stratum's is a `ProxyError` |
| A missing file as "usually recovers by itself" | The same: it is a 503 | A 503 that is not retryable points to `stratum verify` |
| `SQL error: ParserError("…")` | DataFusion prints the parser's error in Rust's debug form | The server unwraps it, and keeps the prefix |
| "Nothing was saved" beside the next result | The button kept its state | It forgets when the address changes |

The tests failed before the fix and pass after it. The last failed at an earlier assertion, so its part about the old message was not seen to fail.
