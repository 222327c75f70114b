# N: `ILIKE '%i%'` does not find `İ`

- **State:** fixed
- **Found by:** a tester of 831e09a; it repeated on c796b1d
- **Test:** `sql::scripts::ilike_finds_an_i_in_a_dotted_capital`, `scan::search::tests::in_any_case_each_letter_matches_its_lower_case`, and a case of `postgres_cases.py`

## How it showed
`'İ' ILIKE '%i%'` is false. In PostgreSQL it is true under `C.UTF-8` and ICU, and false only under `COLLATE "C"`, which folds nothing but ASCII.

## Cause
PostgreSQL compares the lower case of both sides. Arrow goes by Unicode's simple case folding, in which `İ` has no partner.

## Fix
The scan's pattern has `[iİ]` for each `i`, `I` and `İ`. Above the scan both operands pass through `undotted`, which pushdown looks through. That is PostgreSQL under `C.UTF-8`, where `'İ' ILIKE 'i'` is true.

We had thought that the index would have to fold likewise. It skips nothing for `ILIKE`.

`lower(x) LIKE lower(p)` was the other choice. Our `lower` is ICU's, so it would have made two letters of `İ`, and `'ΟΔΟΣ' ILIKE '%οδοσ'` false. Folding still equates a few pairs that PostgreSQL does not, such as `ς` and `σ`. The manual says so.
