# An independent test of the new query paths

Standing results, pages from lists, negations by subtraction, timelines, the window and homes were tested by someone who wrote none of them. **None of 7,523 compared answers was wrong, and none showed a row that its key may not see.** All figures are measured, on three nodes that shared four cores, in a build with debug assertions and, but for the growing results, shrunk thresholds. Each run was made once.

## The history test, made harder

`history.py` had not been seen to reach lists or subtraction. A variant, which is not in the repository, differed in these ways:

- It has about 200 services, 60 pods in each, 300 UUIDs in an attribute, and 30,000 more rows a signal over nine hours.
- Of its 42 queries, 12 negate pods or UUIDs, and 12 are selective pages over many hours.
- Its rules keep rows for 1, 2, 10 and 20 hours, and the store for 26. Five runs begin without rules, so that pages of old rows can stand.
- It explains a page as a page. `history.py` explains a count in place of the newest rows, which can never report `summary_places`.
- In the last four runs it compares the service, host and text of a page's newest rows, and not only their times.

| seed | beside purges, rules, expiry, late rows and kills | answers |
|--:|---|--:|
| 4 | 8 pauses of a node, of 1 to 6 s | 995 |
| 5 | a grace of 3 s | 954 |
| 8 | one node of 0.3, which made the store | 972 |
| 4 | a store that 0.3 wrote and summarized, then the upgrade; 9 pauses | 1,039 |
| 7 | 700 MiB a node; a grace of 3 s | 952 |
| 9 | 9 pauses; a grace of 3 s | 948 |
| 4 | one node of 0.3; 8 pauses | 988 |

The counters are those of an `EXPLAIN ANALYZE` that followed about 40% of the answers, so they show that such requests took a path, and not which answers did.

| counter | plans | after a purge of either table began | under several rules |
|---|--:|--:|--:|
| `standing_results` | 286 | 233 | 174 |
| `summary_places` | 181 | 146 | 109 |
| `summary_periods_subtracted` | 77 | 48 | 42 |
| `timeline_edges_counted` | 28 | 3 | 19 |

Lists were reached with seeds 4 and 7 (and 6, below), and not with 5, 8 or 9.

## Single cases

| case | result |
|---|---|
| 13 repeated statements with ties, offsets, `HAVING`, `DISTINCT` and limits of groups, between late writes; pages by cursor both ways | 180 right. Nine of the statements stood |
| Results that grow until they are too large to keep | 252 right. The homes went from answering to declining |
| Two askers repeat a count while its 18,796 rows are purged | 123 answers: one count for each snapshot, which never rose. Then 0 on every node |
| A paused follower, with 12 standing panels asked twice | All right. The slowest took 0.9 s |
| A paused leader | All answered within 1.4 s, and all were marked stale |
| Lost files, and repeats with `allow_partial` | Always marked partial, and a 503 without it. Whole once the files were back, so no partial result was kept |
| A backup with a timeline, restored; then its catalog removed and recovered | 84 right after each, with timelines and lists in use. `verify` found no damage |

Two runs of the growing results failed by one row. The reference lacked the request's lower bound, and exactly one such row lay a nanosecond before it. With the bound, the same rows passed.

## What reading found

No hole was found in `Basis::top_up` or in the subtraction. These were suspected, and are closed:

- A purge's snapshot shows hidden rows and has a head, so a home would answer it with the wrong rows. But a purge scans through `Session::run`, which never asks a home. Nothing but that keeps them apart.
- A restored store uses versions again, but epochs are random.
- Two purges around a named snapshot make `last_removal` too late, which only refuses a top-up.

**A kept result is limited to less than the 8 MiB of `STANDING_BYTES`.** It must also fit one entry of the cache, which is 1/128 of the smaller of `--cache-size` and the cache's share of memory. That was 512 KiB here. At `--memory 8GiB` it is at most 1.6 MiB with all roles, and 5.1 MiB on a query node (computed). A larger result is run afresh for ten minutes, which costs only time.

## Not shown

- That limited keys took these paths. Their answers were right, but their plans have no counters.
- Timelines under purges, beyond three plans, and any timeline of rows that came at a true high rate.
- The 292 answers that overlapped a purge of their table, stale answers, and erasure.
- A node that outlives a restore, a home that is slow but answers probes, damaged summaries, and sentences from a real ingester, which have no counter.
- That the variant finds planted bugs. No server was built for it.

## The changed tests

They were read, and not run.

| test | as strict? |
|---|---|
| `merged_and_thin_states_have_the_same_values_at_their_ranks` | Yes. It keeps both assertions, and adds groups and merges |
| `costs_count_every_node…` | Stricter: equal requests and bytes |
| `roles_divide…` | Yes. The new share is in the sum, though not among the exact figures |
| The test of small morsels | Yes, for tasks that no longer wait to grow |
| The test of hashing morsels, deleted | Nearly. `nodes_agree_on_the_order_of_homes…` covers agreement and a node's leaving, but not that homes get even shares |
| `Panics` and `IsSentNoSuchRows` | Yes. Both faults are tested |
| `what_is_small…asks_nobody…` | **No.** A repeat, and a page without a time bound, may now call peers. That is the design, but nothing limits those calls |
| `lateness_makes_no_answer_partial…` | **No.** The lost file is now always the asker's, so one that is lost at a late home is untested |
| `only_the_files_that_have_them_are_read` | **No** for two words, at 15 files in place of 8. The two other limits fell from 10 to 4 and 3 |
| `no_object_has_rows_of_two_retention_classes` | Yes for the four old kinds. **Nothing checks the classes of timelines** |
| The two tests that follow `Kind::ALL` | Yes |
| `a_purge_waits_for_the_rollup…` | Stricter |
| The window's first query, and its fickle homes | Stricter |
| `it_finds_what_a_search_of_the_bodies_finds` | Yes for words. It skips phrases with numbers, whose index is gone |
| The window's backfill test, and that of a field of ids | Yes. The second has longer ids, since the guard now goes by bytes, so short ids are no longer refused |
| The tests of the tier, sharing, deferral and the row cache, deleted | They went with their features. The end-to-end test of failed homes no longer shows first that homes were used |
| The query fixture has `standing_bytes: 0` | Yes, since older tests still scan. But none of them, the random ones included, meets a standing result |
| `history.py` reads each snapshot's cutoff from the store | **No.** It catches early expiry, and not late expiry, which the documents allow after a change of leader. It reads the cutoff with the product |
| `history.py` gives all nodes the same thresholds | Yes, as one release has |
| The two cases of `stop_ageing`, deleted | They went with the method |
| The count of a timeline's pages | It is new, and still tells two pages from all five |
