# Holding summaries to DuckDB, and to real logs

**The problem.** Summaries had been compared with Stratum's own scans, and with the benchmark's generator. A mistake that scans shared,
or one that only real text provokes, would have passed both.

## The comparison

`crates/stratum/tests/e2e/python/everyday.py` sends the same rows to two stores and to DuckDB, and puts each random query to all three.

| choice | why |
|---|---|
| The store without summaries is one without a compactor | A switch in the server would be one more path to keep right. This store also lacks rollups and indexes, so those are checked too |
| DuckDB finds words by a regular expression, written from the documents | It shares no code with Stratum's tokens |
| Terms are cut from the rows, and are runs of one to five tokens of any kind | Terms drawn apart seldom match. Five is one more than a summary counts, and a run may hold ids and punctuation |
| The rows come in four waves, with queries after each, around a midnight | Queries then meet late rows and merges at every stage, and every length of period has an edge |
| The test fails unless a fifth of the queries used a summary | Its first version passed with none made |

**It found one wrong answer, which scans shared.** A JSON body was decoded only if an escape stood directly before a letter or a digit,
so the phrase `failed⏎  at` was not found in `{"msg":"failed\n  at main"}`. It is now decoded unless each such escape ends a string, as
the `\n` of every line from Docker does.

**It also found** that one late row, hours away, kept a dense minute from being summarized at all: the store's rate was taken as the day's
rows over the span of their times.

On commit cb06dce, 2,400 more queries all agreed: 1,200 on made-up rows, 600 on TrainTicket's logs and five collections of samples, and 600 on
OpenStack's. A quarter to a third of them used a summary.

## The checker

Its `accidents` scenario counts words, phrases and values: by SQL, as values, and as histograms that are plain, rounded or in lines. It
looked only at the last line of those. Now each earlier line must say that it is partial, and count no more than the last.

Three bugs were planted in the server, one at a time, to see whether it notices:

| bug | five faults, as in `make test` | fourteen faults |
|---|---|---|
| an answer in lines loses one partial result | **caught**: 15 counts wrong | |
| its earlier lines count each partial result twice | **caught**, by the new check alone | |
| where two cells of a term fall into one period, the second is lost | not caught: 6 of a sample of 38 counts used a summary | **caught**: 13 counts wrong, and 25 of 63 used one |

Without a bug both runs passed. They had 12,000 records a second, and `make test` has 4,000. So the checker guards summaries only in long runs, and in `make test` the
comparison with DuckDB does.
