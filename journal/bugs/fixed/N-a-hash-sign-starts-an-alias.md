# N: `5 #3` is 5

- **State:** fixed
- **Found by:** a tester of the fix of SQ8
- **Test:** `sql::scripts::grammar`. Its new statements were seen to fail on a server without this fix.

## How it showed
PostgreSQL's exclusive or is 6. Commit c796b1d gives 5 too.

## Cause
A name could start with `#`, so `#3` was an alias.

## Fix
No name starts with `#`, so it is a syntax error, as `5 # 3` was.

## Cost
Such an alias needs quotes, as in PostgreSQL.
