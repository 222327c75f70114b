# SQ8: `ISNULL` is an alias, `/*! */` is run, and rarer values are misread

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `sql::scripts::grammar`, `sql::scripts::time_types`. The tests fail on the server of c796b1d.

## How it showed
`SELECT host ISNULL` gave the hosts. Of a text in two lines only the first part was kept. `TIME '081105'` was a count of nanoseconds, an integer beside a `REAL` was cut to seven digits, and `round(n, -8) / 1000000000` dropped its fraction.

## Cause
The parser takes what it does not know after an output for an alias. The other cases were left to Arrow's casts and DataFusion's coercions.

## Fix
The grammar has PostgreSQL's `ISNULL`, `NOTNULL` and continued texts, and no longer runs comments. Times of day, bytes, `TIMESTAMP(p)` and `REAL` get PostgreSQL's readings and types.

## Cost
Bytes that are cast to text are `\x4142`, as in PostgreSQL, and no longer decoded. `arrow_cast(bytes, 'Utf8')` decodes them.

## Review
A second engineer tried some 20 odd spellings, and found that [`#` starts an alias](N-a-hash-sign-starts-an-alias.md).
