# SQ6: `ROW(a, b)` takes NULL for a value, and `->>` reads the first of two equal keys

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `sql::scripts::rows`, `sql::scripts::json`. The tests fail on the server of c796b1d.

## How it showed
`ROW(service, host) <> ROW('api', 'web-1')` passed rows without a host. `body ->> 'status'` gave the first of two members, and `->> '0'` picked from an array.

## Cause
Rows were corrected only in one spelling. The library for JSON stops at the first match.

## Fix
Every spelling of a row is compared by its fields, under `BETWEEN` too, and `IS NULL` goes by the type. All the functions of JSON paths now follow the path by one reader of ours (`sql::json`).

## Cost
Each step of a path reads its object to the end.

## Review
A second engineer compared rows with NULLs in tests, lists and joins with PostgreSQL, and JSON members with c796b1d. It held.
