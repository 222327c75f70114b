# WU11: "Open in SQL" lists 100 of 300 rows

- **State:** fixed
- **Test:** "Open in SQL lists as many rows as are loaded" in `web/e2e/omissions.test.ts`

Found by independent testing. The manual promises the same rows that you see.

**Cause.** A page's `sql` ends in `LIMIT 100`, whatever its size. That is documented for the API, and stays.

**Fix.** The link raises that limit to the number of rows that are loaded.
