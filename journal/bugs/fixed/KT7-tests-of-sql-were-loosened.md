# KT7: Tests of SQL were loosened, or passed unrun (KT6 and KT7)

- **State:** fixed
- **Found by:** a review of the tests of c796b1d
- **Test:** `sql::expressions_and_queries_agree_with_postgresql_or_are_refused_by_name`

## How it showed
For 13 constructs the engine's fuzzer takes our own dialect for its reference, and the test that compares those with PostgreSQL passed where that was not installed. Three more tests had been loosened around refusals.

## Cause
DataFusion alone answers those constructs wrongly, so it cannot be their reference. PostgreSQL was optional.

## Fix
`make test` asks for PostgreSQL, and each test that needs it fails without it. The fuzzer and `postgres.py` read one list of those constructs, and the latter fails unless PostgreSQL has agreed with an answer that has each.
So the fuzzer checks the optimiser and the scans on them, and PostgreSQL their meaning. The three tests [are as they were](../N-rare-statements-fail-unnamed.md#fix).
