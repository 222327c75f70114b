# WE6: `logfmt` with names misses a key with a dot

- **State:** fixed
- **Test:** `tests::labels_of_stages`

Found by independent testing. `| logfmt http_status` was empty for `http.status=500`, and took the first value of a repeated key.

**Cause.** A listed name was compared with the key as it was written.

**Fix.** Both are compared as labels' names, and a later pair overwrites an earlier one until the parser has all that the query needs.
