# XC11: A file keeps the attribute names of its expired rows

- **State:** open
- **Test:** `removal::expired::known_issue_a_file_keeps_the_attribute_names_of_its_expired_rows`

Found by the test of [XC2](fixed/XC2-a-summary-keeps-the-words-of-expired-rows.md). If a secret was the *name* of an attribute, and only expired rows had it, then a purge finds no row and is erased, while a live file has that name. It goes with that file, within a day.

**Cause.** A merge takes its attribute names from its inputs' footers. A purge's rewrite counts them again (`keys_kept`), and a merge that drops expired rows does not.

**A fix to try.** Treat expiry as a `Removal`, so that one function leaves rows out. That decodes the expired row groups, which are skipped today.
