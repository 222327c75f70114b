# N: A `BIGINT` in `VALUES` is shifted as an `INT`

- **State:** fixed
- **Found by:** a tester of [the fix of widths](N-widths-and-powers-go-too-far.md), which caused it
- **Test:** `sql::scripts::widths`, which was seen to fail on the server of 831e09a

## How it showed
`SELECT k << 40 FROM (VALUES (1::bigint)) AS v (k)` gave 256. And a `SMALLINT` whose width was in doubt was shifted as an `INT`.

## Cause
Every cast in `VALUES` was taken for the planner's. A width in doubt was taken to be 32 or 64 bits.

## Fix
A written cast is wrapped before it is planned. A doubt about a `SMALLINT` includes 16 bits (`sql::dialect::widths`).
