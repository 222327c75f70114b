# M05: A few patterns hold every query thread

- **State:** fixed
- **Test:** `tests::bounds::all_the_patterns_of_a_request_have_one_budget`, `regexes::tests::every_kind_of_cost_spends_the_budget`, `long_poll::tests`

## How it showed

Four searches with wide classes under `(?i)` and 500 named groups, or four statements with 1,500 patterns, left no thread for any query, long after their deadlines.
A `parse` of 1,100 groups, or 16 scans with five large patterns each, took the node past `--memory`.

## Cause

Patterns were compiled in three places, each with its own limits. The one budget was for a single scan, and left out `parse`, patterns that failed for their size, and the time to fold case.

## Fix

`RegexBudget` in `stratum-extract` is the only way in which a node compiles a request's pattern. It prices the classes from the syntax tree before it expands any, charges a failure its whole limit,
and keeps what it has compiled. All the scans of a request share one budget of 64 MiB, which is about a third of a second. The parser of searches checks their text against another of the same size.
Each compilation starts at a checkpoint, so none starts after the request has ended.

A search can be left within a text ([P09](P09-widened-limits.md)). Until its deadline it could still keep a thread and a CPU permit, so one that has computed for 200 ms without yielding
gives both up, and takes turns with its like on half the cores (`scan::long_poll`).

## Cost

A request over its budget gets a 400. That allows about 100 fields of `parse`, or some 3,000 small patterns in SQL. A `parse` may have 4,096 characters and classes with its repetitions written out.
While 256 threads are searching so, a further slow search gets a 429.

## Review

A second engineer ran the four cases again on the merged build, and all held. A `parse` of 20 nested groups over 300 lines of 880 KB got a 400 within about 3 s.
The two tests were not run with the fix taken out.

Later, 12 and then 300 slow patterns ran over lines of 600 KB. All ended at their deadline, and no work was left. Beside 12, another person's counts took 0.1 s after a first of 1.5. Beside 300, on about one core,
the first waited 12 s while each search had its first 200 ms. `extract::pike` and the search of long texts agreed with the library on 12M texts of 300,000 random patterns, with groups, laziness, empty matches and every kind of boundary.
