# N: `ILIKE '%i%'` does not find `İ`

- **State:** open
- **Found by:** a tester of 831e09a; it repeated on c796b1d
- **Test:** `sql::scripts::known_issue_ilike_finds_no_i_in_a_dotted_capital`

## How it showed
`'İ' ILIKE '%i%'` is false. In PostgreSQL it is true under `C.UTF-8` and ICU, and false only under `COLLATE "C"`, which folds nothing but ASCII.

## Cause
PostgreSQL compares the lower case of both sides. Arrow goes by Unicode's simple case folding, in which `İ` has no partner.

## Still open
No fix was tried. PostgreSQL's own collations disagree on `'İ' ILIKE 'i'`, and the index, which skips rows for `ILIKE`, would have to fold as the operator does. Write `lower(x) LIKE '%i%'`.
