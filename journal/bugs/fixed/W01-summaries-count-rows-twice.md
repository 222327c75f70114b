# W01: Summaries count rows twice

- **State:** fixed
- **Test:** `tests::summaries::a_bursty_day_whose_parts_have_different_gaps_counts_each_row_once` in `stratum-query`

## How it showed
A count of `timeout OR declined` gave 120,000 for 60,000, once a day's summaries had been cut into parts.

## Cause
A merge joins gaps that are under ten minutes apart, and parts merge at different times, so one part's gaps can be wider than another's.
The step that reads terms settled a service in a burst between two gaps. The step that reads segments then met the joined gap,
and had that period scanned for every service, the settled one too.

## Fix
A step applies the gaps that it meets only to the services and periods that it took on. Each step records those in a `Ledger`, and a tile's
counts are given out only if the steps and the scan are disjoint and complete. Otherwise the query fails as an internal error.
The new fuzzer makes days of thin and dense minutes, cuts their summaries, and merges random parts.

## Cost
A few set operations for each service that a tile leaves open. No format changes.

## Review
A second engineer read the steps against the ledger, ran the fuzzer with 14 seeds, and compared about 3,700 answers with DuckDB's on stores that e3ae1b8 had summarized and this release then merged. None was wrong, and the ledger refused none.
