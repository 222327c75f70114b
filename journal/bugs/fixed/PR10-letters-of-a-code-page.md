# PR10: `stratum ingest` destroys the letters of a Windows code page

- **State:** fixed
- **Test:** `tests::bytes::letters_of_a_code_page_are_kept_as_escapes`

Found by independent testing. `Jörg` and `Jürg` in Windows-1252 became equal.

**Cause.** Bytes that are not UTF-8 were spelt `\xNN` only in a line with a control character.

**Fix.** They always are. No code page is guessed. Uids are made from the bytes, so no file is stored again.

**What remains.** A line with over 250,000 such bytes would pass the node's limit, and has U+FFFD. So does the attribute of a quoted `key="value"`, whose escapes are decoded, though the body keeps the bytes.

The outside script failed on 040acfe7, and holds now. The test was not run without the fix.
