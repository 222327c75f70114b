# WU9: SQL compares levels as text without a hint

- **State:** fixed
- **Test:** "SQL says how levels compare…" in `web/e2e/omissions.test.ts`

Found by independent testing. `level >= 'WARN'` leaves out errors, and `level = 'error'` counts 0, while searches go by severity.

**Fix.** The answers are right, and are PostgreSQL's, so they stay. The SQL view says how levels compare if a statement orders one, or names one in small letters.
