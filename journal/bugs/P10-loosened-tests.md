# P10: Tests that were loosened round a bug

- **State:** partly fixed
- **Test:** open, in `compact`: `policy::simulation::known_issue_history_in_order_takes_more_work_than_it_did`, `policy::simulation::known_issue_a_small_compactor_leaves_a_service_in_four_files`; and that of [P09](P09-widened-limits.md) for a leader without peers

## How it showed

| test | where it stands |
|---|---|
| A merge may pass the compactor's budget | Strict again ([M01](M01-one-export-kills-every-compactor.md)) |
| The test on real data drops equal records from what it expects | Strict again ([E01](E01-equal-events-dropped.md)) |
| One hostile statement's bound went from 64 to 200 MB | Strict again ([M06](M06-hostile-queries-exhaust-the-node.md)) |
| The SQL fuzzer steers round `ORDER BY` | It no longer does |
| It has no lists, decimals or zones | It still has none, but the comparison with PostgreSQL has them ([W09](W09-sql-misread.md)). That compares nothing where PostgreSQL is not installed |
| It passes 8.7% of its queries as refused | **Open:** 266 of 3,000 in one run, or 8.9%, of which 247 were correlated subqueries. Each refusal names its construct. No test fails for this |
| The sickness judge does not hold a leader that loses its peers to 5 s | **Open:** it would fail, as the simulation shows ([P09](P09-widened-limits.md)). The judge is unchanged |
| `history_in_any_order` | **Open:** history in order takes 2.48 rewrites and 40 s, against 2.4 and 35 before 5a83761. Shuffled, it takes 47 s against 45. b52a41e had widened the bounds before that, from 2.2 and 25 s |
| `month::a_dense_hour_ends_with_each_service_in_a_few_files` allows 8 GETs for 6 | **Open:** the policy's model of that compactor leaves a service in four files, which take 8 GETs. The end-to-end test has random data, and was not run with 6 |

## Cause

For the last two it is not known. M01 found that undoing 5a83761's changes to the policy does not bring the 35 s back.

## Fix

Not attempted yet for the open rows. The last two need changes to the merge policy, and affect only speed.

## Cost

None.

## Still open

Some SQL, mostly correlated subqueries with a `LIMIT`, a window or an aggregate, is refused by name: write it as a join. Merging loaded history takes up to 15% longer than it once did, and a compactor of 160 MiB can leave one service's hour in four files, not three. Answers are not affected.

## Review

The fixes of [W03](W03-sql-times-and-intervals.md) and [W09](W09-sql-misread.md) made two tests less strict. `fuzz_sql` and `plain_sql_is_answered_as_datafusion_answers_it` compared with plain DataFusion, which is wrong for 13 constructs.
For those their reference now shares our dialect's code, so it cannot catch a mistake there. The comparison with PostgreSQL is meant to, but no one has checked that it generates all 13.
