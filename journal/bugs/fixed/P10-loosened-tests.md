# P10: Tests that were loosened round a bug

- **State:** fixed
- **Test:** in `compact`, `policy::simulation::history_in_any_order` and `a_small_compactor_also_lays_an_hour_out_by_service`; `month::a_dense_hour_ends_with_each_service_in_a_few_files`; and that of [P09](P09-widened-limits.md) for a leader without peers

## How it showed

| test | where it stands |
|---|---|
| A merge may pass the compactor's budget | Strict again ([M01](M01-one-export-kills-every-compactor.md)) |
| The test on real data drops equal records from what it expects | Strict again ([E01](E01-equal-events-dropped.md)) |
| One hostile statement's bound went from 64 to 200 MB | Strict again ([M06](M06-hostile-queries-exhaust-the-node.md)) |
| The SQL fuzzer steers round `ORDER BY` | It no longer does |
| It has no lists, decimals or zones | A second run of the generator has them, with PostgreSQL for its reference (`sql::random_queries_agree_with_postgresql_or_are_refused_by_name`). That compares nothing where PostgreSQL is not installed |
| It passes 8.7% of its queries as refused | Under 1% are now, and the test fails at 4%. Most were correlated subqueries, which are answered (`sql::scripts::correlated`) |
| `fuzz_sql` has only our own dialect for a reference on 13 constructs | The comparison with PostgreSQL reads the same list, and fails unless both agree on a statement with each. It had lacked `array_has` and `array_ndims` |
| The sickness judge does not hold a leader that loses its peers to 5 s | It does, and the server meets that ([P09](P09-widened-limits.md)) |
| `history_in_any_order` went from 2.4 rewrites and 35 s to 2.6 and 45 for history in order, and from 45 s to 50 for shuffled history | Stricter than before: 2.2 rewrites and 26 s, and 40 s. It took 2.48, 40 s and 47 s, and now takes 2.08, 26 s and 38 s |
| `month::a_dense_hour_ends_with_each_service_in_a_few_files` allows 8 GETs for 6 | Strict again, and so is the policy's model of that compactor |

## Cause

The last two rows had three causes in the merge policy:

- A pool settled while some of its files were held back for their summary. When those came free, it was rewritten again.
- A range of services merged nothing while any one of its files was taken, so its merges ran in turns and not side by side.
- A small compactor merges only two files at a time. If no two neighbours were alike enough in size, it gave up, though another pair was worth merging.

## Fix

Files that are held for their summary count as still arriving. A merge waits only for its own inputs. Files that find no partner by service are paired by size, if need be without the smallest few.

A correlated subquery whose conditions cannot be pulled up is joined to the distinct outer values that it refers to, and worked out for each (`sql::dialect::domain`).

Two older bounds are not restored, since b52a41e changed what is simulated. It added the time that summaries take: without that, history in order settles in 18 s, against the 25 s of that day.
And it lays scattered history out by service, which takes 73 s for 45, but leaves 31 files where 50 were allowed.

## Cost

None that the simulation shows beyond 0.03 rewrites, and a file more for a query at 120,000 rows a second. Such a subquery reads the outer rows twice.

## Still refused

A few rare subqueries are refused by name (`sql::scripts::refusals`): one in the `ON` of an outer join that refers to both sides, an aggregate of outer columns alone, and a `LIMIT` or window under `NOT IN`
that depends on a query two levels out. Write them as joins.

## Review

The fixes of [W03](W03-sql-times-and-intervals.md) and [W09](W09-sql-misread.md) made two tests less strict. `fuzz_sql` and `plain_sql_is_answered_as_datafusion_answers_it` compared with plain DataFusion, which is wrong for 13 constructs.
For those their reference now shares our dialect's code, so it cannot catch a mistake there. The comparison with PostgreSQL now does, as the table says.

A second engineer checked the merge policy. The model of a compactor of 160 MiB still left a service in four files for 2 seeds of 400, where two tiny files kept a pair apart. That is fixed, and the test has those two seeds.

A third checked that fix. The test fails without it, and with it none of the 400 seeds leaves over three files. No bound in `policy/simulation.rs` is looser than at 62a37f9, the first 20 seeds have the workloads that they had, and the two expected failures that were removed are covered by bounds as strict or stricter.
Merging ends, since a settling merge has two inputs or more and one output, and a file is cut at most twelve times. It did in 500 more random workloads.

Those seeds are the model's, and are fixed, so that test cannot fail by chance. The end-to-end test, which allows 6 GETs, has no seed: the noise in its bodies is random, and so is the order in which flushes and merges end.
But its hour is yesterday's, where any two files that fit are merged.

- In eight runs on a busy machine, six of them with random pauses between the batches, every look-up took 2 GETs.
- A model of it with random timing left no service in over two files, which is 4 GETs, in 900 runs. That is evidence, and no proof.
- A slow GET is not sent twice there: a node earns its first repeat with 20 GETs.
- The test read the date for each batch, so a run across midnight would have filled two days. Made to do so, it took 4 GETs. It now reads the date once.
