# The tests and promises that changed since 0.2

This review is by second readers, models that wrote none of the changes. It covers 040acfe7 to beb77fb7.
Nothing was built, and no Rust test was run. Every verdict comes from reading, unless it names a run. "Mended" means that the mend was found in the code. "Mend" is a proposal that nobody has tried.

The list was made from every changed or removed line of test code, and from a comparison of moved tests by name. Changes that only follow a signature or a name are left out.

## Tests that are still too weak

| test | verdict | reason |
|---|---|---|
| `a_dead_receiver_keeps_no_alert_from_the_others_and_is_shown` | Was weaker; mended | It now runs only at feature level 1. At level 2 the two new tests have every receiver down, or forget what the sound one heard. So nothing showed there that a sound receiver hears all beside a dead one, or that a rule fails when the bucket refuses a backlog. [Two further tests](bugs/N-a-dead-receiver-blocks-the-others.md) now show both |
| `known_issue_the_secret_of_a_backup_reaches_the_live_catalog` | Was removed; mended | Its successor is stricter at level 2, and `known_issue_before_an_upgrade_the_secret…` makes the same calls at level 1. No test shows [KN51](bugs/fixed/KN51-a-backups-secret-follows-the-catalog.md) in a folder |
| `known_issue_a_document_that_is_edited_after_a_purge_keeps_its_value` | Stricter, but **half of [CV22](bugs/fixed/CV22-a-purged-value-stays-in-old-revisions.md) has no such test** | It passes, at 36 timings. CV22's known issue shows only a word beside other terms. Mend: purge the value of a group that still fires, and seek it in `alerts/` |
| `a_term_that_only_narrows_it_is_not_erased`, and `nor_is_it_beside_a_term_without_a_value…` | **Weaker, with the product** | They demanded that `alice prod`, `service:web alice`, `bob prod -dev` and `carol visa` empty a revision that has only the rare word. Now [a text must quote every term](bugs/fixed/TS6-a-purge-reads-other-services-files.md), even a negated one, or an id. [All their cases are back](bugs/fixed/UB2-a-hosts-name-passes-for-an-id.md), and that demand is a known issue. What must be spared is tested as strictly, and more exactly. Release 0.2 erased no revision at all |
| `a_file_that_was_moved_out_of_the_patterns_while_it_was_down…` | **Weaker, by an easier input** | It demanded that another program's `app.2.log` stays unread beside the rotated `app.1.log`. That file now has other names, since the follower takes it for a generation. In one run on each, the current command shipped it, and those of 9b607ce3 and 0.2 did not. It trades that for a loss ([CV8](bugs/CV8-what-the-follower-loses.md)). Mend: keep the old input as a known issue |
| `a_foreign_record_costs_a_limited_shipper_no_other`, and the Collector's `a_service_that_the_key_may_not_write_costs_no_other` | Rightly removed with their change, but **their refusals went too** | The first also demanded a 403 and no row, on the bulk API and Loki's, and a 429 or a 503 beside a broken file of keys. Its known issue fails as expected even if the foreign document is stored. In a run, both routes gave a mixed request a 403 and stored nothing. Mend: demand that in a test of its own |
| `dropped_rows::tests`, the model | New, and **narrower than its invariant** | See [below](#the-model-of-dropped-rows) |
| `pacing::tests` | New, and **misses its wiring** | It calls `pace` itself, so it would pass if `dedicated.rs` did not. That call is all that makes a large statement yield, now that its niceness is gone. Mend: demand that a real dedicated worker is paused |
| The alerts' simulation | Stricter, but **a known seed fails** | It has twelve more seeds, and its checks are the same. Of six seeds that failed, five now run in CI, and [2967 as a known issue](bugs/N-merges-of-alert-states-go-wrong.md#what-is-left) |
| `decoding_and_encoding_rank_below_the_catalog…` | Was weaker; mended as proposed, by `…rank_above_queries_of_every_size` | It showed that a node's writes outrank all queries, and now shows that only of large ones. The others step aside through the crate `cpu`, whose tests use a `Cores` of their own. Those would pass without `stratum_cpu::share` in `serve.rs`, `for_write` in `cpu_pool.rs` or `for_query` in `run_queue.rs`. Mend: call `share` in `Runtimes::start`, fill the cores through a `CpuPool`, and demand that a scan's polls are rationed |
| `put_back::check_is_whole` | Stricter, but **it repeats until it passes** | It used to pass even if no node mended its catalog. Now one attempt must, and each must end whole. A node that refused most restores without cause passed too. Mended: after a refusal, the catalog must lack two versions or more |
| The exact count in `the_calls_of_a_burst…`, and `so_are_they_if_the_logs_have_no_traces` | Stricter, but **looser than at first** | The first passes on any 504, which is mended: a unit test in `call_graph.rs` demands the count. The second takes a start anywhere in 240 s ([WT18](bugs/fixed/WT18-two-tests-got-easier-inputs.md)). Mend: give the logs fixed times and demand the first that is sampled |

## Tests, oracles and checkers, up to f26d17c1

| test | verdict | reason |
|---|---|---|
| The alerts' simulation: an alert may span two of the model's firings | Was too loose; mended | It allowed that always, and compared no end with the model's. Now each window within an alert must fire in the model, or have been put off by a search that timed out. Values and ends are checked too, though the rule that gets new labels may end at any time |
| The same: Alertmanager need hold an alert for a second | Was too loose; mended | A period of any later firing satisfied every earlier one. Now Alertmanager must hold an alert with each `startsAt` that the webhook heard. The manual promises a minute for an alert that was already over. Only `alertmanager_holds_a_late_alert…` checks that length, for one node and one firing |
| `removal::model`, which allows a reply of equal records | Was too loose; mended | Its rows are compared exactly. But it allowed that reply for spans, uids and keys too, which must get a plain 200 (K30). Now it does only for logs known by their times, of which a rule has rejected some |
| The checker's `lose_catalog`, which accepts exit code 3 | Rightly changed, but was too wide; mended | An unconfirmed upload used to give the same warning with 0, and each record is still counted. Lost records and lost tombstones give 3 too, so it now also demands that their two headings are absent |
| Syslog's `fuzz_frames` | Was weaker; mended | Frames are trimmed at their ends, and the test ignored tabs, line breaks, form feeds and NULs everywhere. Now each frame must also be an unbroken slice of the stream, in order |
| Syslog's `the_two_framings…` and `idle_connections…` | As strict | The trimming only moved into `Frames`. The second now counts by the body |
| `nesting_is_bounded` | Rightly changed | The limit rose from 100 to 400, and the test still goes one past it. Changes of the catalog are held to 90, so 0.2 can read them |
| `a_request_has_an_id_for_a_key…` | Rightly changed | Its old input refuses a log as too old and takes an older one. That now counts as a hole, and has parts. `a_retry_stores_just_what_a_rule_once_refused` covers holes |
| `after_the_grace_they_are_gone_for_good` | Rightly changed | The same record is rejected, with the true reason |
| `an_ingester_that_outlives_a_recovery…` | Stricter | The old case remains, under `--keep-all`. The new one demands that the rows are there just if the reply was an ack. Both check the exit code |
| `census_of` | As strict | It differs only for no rows, whose sum is NULL |
| The times in `operation/upgrading.rs` | Rightly changed | They drifted onto whole milliseconds, where the manual does not call a match certain (K31). The rate and the demand for a plain ack are the same. The level before the upgrade follows the last release |
| `a_sign_out_holds_at_once…` | Rightly changed | An idle node now reads ahead, so only a new one must know at once. The bound for the others is still checked |
| The alerts' fourteen tests | As strict, or rightly changed | Eleven only moved. A silent service now fires on, and a new test has the day's limit for other groups. Timeouts must now lose no window. A shared search is asked once on each node, for 101 services in all |
| The checker's `Fires` | Stricter | It no longer excuses a late ack |
| `layouts.txt` | Rightly changed | A text that begins with `ERROR` now beats the priority, as J19 says. So `ERROR count is 0` at priority WARN is now an error. One line still shows that a word within the text does not count, and a new one shows the change |
| Loki's two tests of rejected entries | Were weaker; mended | Both demand the 400 and its counts again, with Promtail's `User-Agent`. See J17 below |
| `every_command_and_route_says_that_it_is_stale` | Stricter | Version 3 must have the warning, and a raw trace must not |
| `no_input_escapes_its_literal` | As strict | `union` is a function that the compiler now writes. None of the generator's fixed pieces has that word |
| `steps_fold_into_one_scan` | Rightly changed | It is still exact, with a pattern that leaves out a CR |
| `in_a_flood_of_retries_live_files_are_only_sought…`, and its hook `overspend` in `retry_check.rs` | Rightly removed | It demanded the fault. `a_flood_of_retries_is_read_and_drains…` replaces it, and demands that each retry of a damaged live file is refused. Deleted files are still tested. But its 24 MB would not have spent the old allowance of 128 MB, so it would not notice that allowance's return. Mended: `the_last_retries_of_a_large_flood…` has 180 MB, and its damaged files come last |
| `a_mirror_follows…`, `a_long_reply_is_never_held_whole`, `a_lone_m_may_be_meant_as_months` | Replaced | By `a_backup_follows_what_was_saved…`, `a_long_bulk_reply_is_never_held_whole` and `a_lone_m_is_refused…` |
| `revisions_go_on_after_a_deletion…` | Rightly changed | It no longer demands that an unchanged save makes no revision. `the_last_ten_versions_stay…` demands that such saves push out no version |
| The Collector's `requests_are_cut…`, the shippers' settings, the window's words, the bucket's error codes | Stricter | Each has more cases, or takes its settings from the manual |

## The tests of lasting pairs

| test | verdict | reason |
|---|---|---|
| `late_retries` | Was weaker; mended | Its logs got uids, so the test of outages no longer reached `block_times`, and that of skipped logs read no rows. Both now also run without uids and with lost ids, on the old inputs and with the old counts. In `only_late_records_that_a_lost_file…` the last log is held back until the end, since its uid would make it a retry |
| `by_rows`: expired ids | Stricter | Rows and replies must equal those of a store that keeps every id, with no excuse. The changed marks follow from that, or from one record cancelling only one under a key |
| `by_rows`: lost ids | As strict | The old cases remain, and keys are added |
| `by_rows`: pairs that 0.2 dropped | **Weaker, with the product** | A true retry `a@1001 b@1002` gave `--2`, and now must give `++`. See K15 below |
| `resending` | Rightly changed | The counts of rows are the same. Only five spans are still compared with rows, so 55 became 5 |
| `purges::a_retry_brings_nothing_back_even_once_its_ids_are_gone` | Was narrower; mended | Its logs keep their 99 pairs, so only its spans met tombstones. It now has logs with uids too, and counts them |
| The simulation's demand for a read of tombstones | As strict | It moved to `no_retry_undoes_a_purge_after_its_ids_have_expired`, which has the same faults and oracle. The first story keeps its seeds |
| The simulation's `note_rejections` | Stricter | Only lost ids excuse a new line that is left out |
| `a_file_that_gives_only_errors…` | As strict | It has the same 45 s, and gains a twin with slow errors |

## Other tests, from f26d17c1 to e4404e80

`retry_check.rs` and its tests did not change in this range. Their last change is 77e8f3cc, which is judged above.

| test | verdict | reason |
|---|---|---|
| `the_program_and_the_host_are_those_of_the_header` | Rightly changed | `shop: up` without a time no longer names a program, since `order-7: not paid` has the same form. Three such cases replace it |
| `a_log_that_is_too_large_or_too_early…` | Stricter | A record of many quotes that fits must not be cut |
| The simulation's narrow link, and the provider's failing userinfo | As strict | They are new faults, and are off unless a test asks for them |

## Tests, oracles and checkers, from e4404e80 to 746b3c5d

| test | verdict | reason |
|---|---|---|
| The alerts' simulation and its `World` | Stricter | Each seed runs without pauses of nodes and again with them, and four seeds are added. The pauses have dice of their own |
| `a_node_that_cannot_list_the_rules_says_so` | Stricter | The alert may not end early |
| The checker's `ask_jaeger` | Was too wide; mended | A 503 with `Stratum-Stale` is judged as the stale 404 was, by its snapshot and its age. It must now be retryable, and a stale 404 is refused. `a_missing_trace_is_a_fresh_404…` tests both |
| The checker's refused cursors | Stricter | An upgrade no longer excuses one |
| The simulated ingester's `keep_the_unstored_twins` | Stricter | It is gone, so the workload no longer asks the oracle what to keep |
| The simulation's counts of repeated logs, and the loader's sweep | Stricter | Each had no bound. The first may now be in a twentieth of 1,000 or more runs. In the second, 56 of 120 histories may double a doubtful line, which is just what was measured |
| `sickness::expect_new_file` | As strict | Its new limit of 12 s for a flush is never below the nine round trips that it had |
| `a_bucket_that_is_slow_throughout…` | Stricter | The limits of 2,600 and 3,300 reads fell to 2,100 |
| `a_folders_leader_that_runs_keeps_the_lead` | Rightly changed | It demanded that an unreachable leader stays ([TA5](bugs/fixed/TA5-a-folders-useless-leader-is-never-replaced.md)). Its rival is now a command, which claims the lead in the same way but does not complain |
| `an_error_of_a_disk_that_cannot_be_written…` | Replaced, by stricter tests | Its function is gone. `accidents::failing_disk` fails a real node's reads and syncs, and counts the rows |
| `they_rank_so_on_a_node_of_negative_niceness_too` | Rightly removed | Its function is gone, and each niceness is now added to the node's own |
| `the_rest_of_a_stalled_message_is_a_later_piece` | Rightly removed | It demanded the fault. `connections_that_stall…` now demands whole messages |
| `connections_never_take_over_a_quarter_of_the_files` | Changed with J22, below | It was a sixteenth, and is still exact |
| `roles_divide_what_is_budgeted` | Rightly changed | It is still exact, and has the window too. Beside the catalog, writes get 4,998 MiB of 8 GiB, where they got 5,283 ([KN58](bugs/fixed/KN58-the-budgets-pass-the-first-alarm.md)) |
| `by_rows`, and its model | Stricter | The model has tombstones. A repeated log without a time must now be left out where ids have counted it, and is still kept where one copy is stored |
| The bucket's twenty tests in `backend/tests.rs`, and the stand-in for S3 | Moved, and rightly changed | Their ETags are no MD5s, so their replies now name an encryption, as S3's then do. No assertion changed, and a new test refuses an upload with neither sign |
| `a_node_on_the_wrong_prefix…` | Rightly changed | Its stray node needs `--new-store` to start. The assertions are the same, and `accidents::mistyping` has the refusal |
| `a_line_that_is_read_otherwise_is_known_past_the_id_window` | Stricter | It now waits until ids have expired |
| The load of `operation/upgrading.rs` | Stricter | Two more senders use keys and no times, and must get plain acks |
| The chart's test, `quotients.slt` and the sweep's references | Stricter | Each has a further case |
| `another_upload_of_purged_lines…`, `the_upload_of_an_ingester…`, `only_the_cut_lines…`, `what_was_acknowledged_had_been_synced` | As strict | Their steps moved into shared functions |
| The tests' `rsyslog.conf` | Rightly changed | It makes each document ahead of the queue, which cut lines at a NUL |
| Four tests of the Collector's losses | As strict | They asserted the loss. Now they assert its opposite, and are expected to fail with just that message |
| Known issues that now pass: repeated logs without a time, regrouped keyed requests, unchanged saves, the budgets, queries' niceness, a key's new service, a mistyped store, a span from the future, a million short logs, a failing webhook | Stricter | Each demands what it was expected to miss, and most have more cases |
| `known_issue_keys_alone_keep_no_trail` | Rightly replaced | It wanted a query recorded. Its successor demands that changes are and queries are not, which is more than V40 promised |
| The heat map's test in `demo.test.ts` | Rightly changed | It takes `2 s`, and no longer `0.5 s` |

## Tests, oracles and checkers, from 746b3c5d to 6763a858

No Python test changed. The tests of `accidents/salvage.rs` moved into five files, and each is the same to the byte. What this range weakened is in the first table.

| test | verdict | reason |
|---|---|---|
| `by_rows::Model` | As strict | It follows the product in two steps: it heeds forgotten rows, and a key's block is one resource's. It has no new excuse, and no expected marks changed |
| `known_issue_the_oldest_of_three_tries_far_apart_is_forgotten` | Rightly replaced | `rows_answer_for_the_oldest…` has the same tries and marks, and a key too. Rows now answer, so it moved to the model that has them |
| `known_issue_a_resend_moves_the_stored_times_of_all_its_logs` | Rightly replaced | Its function is gone. `each_resend_stores_the_logs…` and the model count rows instead |
| `one_that_states_no_time_is_sought…` | Stricter | It wanted only a former id. Now the log must be left out |
| `decoding_and_encoding_rank_above_queries_of_every_size` | Stricter | It fills the cores through a `CpuPool`, and the polls of small and large queries must then be rationed |
| `other_programs_do_not_outrank_queries` | Stricter | It now has large queries and their transfers. So no test can rank those below ingest by niceness any more |
| `cores::tests` | Stricter | The old cases have the same numbers. Large queries have exact counts of turns, and a ration between 9.5 and 10.5% |
| `small_requests_of_many_quiet_services…` | Stricter, on a longer run | It wanted any refusal in the second half of a minute. Now 62 to 70% must be admitted, but in the last 30 s of two minutes. The start is a known issue of its own |
| `rules_that_differ_in_their_service_share_one_search` | Stricter | One search for 101 services, where it allowed two |
| The alerts' `World` | As strict | It gains peers' questions, snapshots, rules of retention, and a purge's time and service. Those are off unless a test asks, but for the peers, which can be unreachable |
| `put_back::is_mended_by_a_node`, the checker's `jaeger_answer`, the compactors' simulation | Stricter | A refusal needs two missing versions, a stale 404 is a fault, and a query's surplus of files has a bound |
| `a_read_that_hangs_is_a_failure…` | Stricter | A repair must be seen. The limit of a minute is the same, though a read may now take 10 s and not 2 |
| `a_record_is_cut_only_if_it_is_too_large_as_protobuf` | As strict | It is now two tests, with the same lengths and counts |
| `no_record_is_dropped_for_its_size_whatever_its_shape` | New | It leaves out many attributes beside a NaN, which "would take minutes", and links |
| Two tests of events that are written ahead | Rightly changed | They expected `?` for the document's name, which was [the fault](bugs/fixed/TQ6-an-unknown-outcome-hides-the-document.md). They are still exact |
| `widths.slt` | Stricter | A shift after `array_sort` must now be answered, and another case keeps the refusal |
| `a_search_for_a_variable_is_refused…`, the sidebar's values, the web's units | Stricter | Each has more cases |
| Known issues that now pass: a shared search, a late row of another group, a held log key, a held list of unknown objects, a block in pieces, a purged document without a time, an upload under another key, a span's large events, syslog without a leader, a long preview of a count | Stricter | Each demands what it was expected to miss. Where a part of the bug is left, a known issue with a narrower input shows it, and fails with its own message |
| `known_issue_a_flood_keeps_out_the_large_requests_of_a_new_connection` | Renamed | It has the same load and assertion |

### The model of dropped rows

It never excuses a loss: an acknowledged log needs a live row or a tombstone. A double of a log with a name is never excused either. It is narrower in these ways:

| narrowing | verdict | reason |
|---|---|---|
| A log without a name is not checked for doubles, or for returning from a purge, in cuts `Anywhere`, nor in `Prefixes` once anything has expired | **Wider than its reason** | Only a piece without an identity, or with new neighbours, may double. But that is a quarter of the seeds and much of another, whatever was sent. That hid [TU2](bugs/fixed/TU2-a-piece-takes-an-older-blocks-stamps.md), which is fixed and has a test of its own. Mend: excuse only a log whose piece lacks a stored neighbour |
| A purged line may return once a rule has passed its row | **Excuses a break of V73** | Release 0.2 kept such records out ([TU1](bugs/fixed/TU1-purged-lines-return-in-another-reading.md)). A line is excused even under its own service. Logs without a name are no longer excused so |
| A seed with leaders of 0.2 has no lines, and no recovery | **Hides a known bug** | That is a third of the seeds, and just where [TI1](bugs/fixed/TI1-a-retry-with-another-level.md) still loses logs. An outside fuzzer's loss there, at an unchanged level, has no test and no known cause |
| `Prefixes` begins each block with a uid, and has no log with a stated time | Hides a known bug | So none of its logs is refused, and it cannot meet [TQ7](bugs/fixed/TQ7-a-log-beside-a-refused-one-is-doubled.md), which has a test of its own |
| `BetweenBlocks` has no changing observed time | Right | That makes another block |

It also has its own copy of the ingester's steps, and loses no ids.

## Tests, oracles and checkers, since 6763a858

No Python test changed, and the web's tests only gained cases. The first table has the larger weakenings of this range.

| test | verdict | reason |
|---|---|---|
| The test of unset variables in `removal::tests` | As strict | It was weaker by one case, until [that change was undone](bugs/fixed/UB6-an-anchor-lets-a-vague-pattern-pass.md) |
| `known_issue_a_backup_lacks_the_events_that_were_written_ahead`, in `layout.rs` | Rightly removed; its successor is stricter | It only compared a constant. [TL7](bugs/fixed/TL7-a-backup-lacks-events-written-ahead.md)'s test kills the nodes, restores a backup and demands the exact event |
| `known_issue_an_edit_that_keeps_a_purged_value_is_not_marked` | Rightly changed | Its edit saved *another* purged value, which no mark could know. It now keeps the value, since [the fix for that was undone](bugs/fixed/UB5-a-mark-follows-a-key-for-ever.md) |
| `known_issue_a_node_whose_key_was_never_good…` | Rightly replaced | It wanted a message stored that was sent under a wrong key. The port must now refuse it |
| Known issues that now pass: an edit before a long outage, a state that is readable again, a cut-off node's old end, the preview of an average, the shown SQL's ties, syslog at a stop without the bucket, a span's small numbers | Stricter | Each demands what it was expected to miss, and most have more cases |
| Known issues with a narrower input: an edit within an outage, a preview behind a step, a generation whose followed file has gone, a sum behind a thousand columns, syslog without the disk | As strict | Each shows what is left, and fails with its own message. The old inputs, or ones of their kind, must now pass |
| The known issue of an indented array | As strict | Only its message changed |
| `widths.slt` | Stricter | A shift after `map_values` must now be answered, and `map_keys` keeps the refusal |
| The model of dropped rows | Stricter | It has twice the seeds, shuffled retries, logs by two routes and leaders of 0.2, and one excuse fewer. Its search for a tombstone takes the product's margin of time. [What it leaves out](#the-model-of-dropped-rows) is above |
| Known issues of dropped rows that now pass: two of 0.2's stamps, two of an older block's lines, and a receipt's level before a recovery | Stricter | They have the same inputs. The last stays a known issue after a recovery |
| `a_purge_of_spans_trips_no_lower_limit_of_a_relation`, `a_nul_ends_a_message_before_a_counted_one` | **Now expected to fail** | Their fixes were undone, since they [hid alerts](bugs/TW8-a-relation-has-a-purge-or-an-edit-page-for-the-past.md) and [joined other messages](bugs/N-a-nul-before-a-counted-message.md). They have the same inputs and assertions, and rows among the known issues |
| `a_mark_follows_the_value…`, `a_day_over_twelve_shows…`, `the_shape_of_a_fields_value_is_not` | Rightly removed with their fixes | Each came and went within this range, and a known issue shows its bug again |
| The alerts' simulation and its `World` | Stricter | It has five more seeds, and the same checks. Seed 1924 passes [only by its new timing](bugs/N-merges-of-alert-states-go-wrong.md#what-is-left). Snapshots now expire, and a purge has a signal |
| `with_the_readmes_settings_a_burst_outruns_no_acks` | As strict | It has the same 30,000 logs, now in batches of the default size |
| The tests of `set_aside.rs`, `vagueness.rs` and `readers.rs`, the alerts' and the library's purges, and the duties of limited callers | As strict | They follow a signature or a new route, with the same expectations |

## Outside scripts that were said to be wrong

| script | verdict | reason |
|---|---|---|
| AX9's, of the audit trail | The claim holds, and the replacement is as strict | Its timeout is for each read, and lines of progress renew it: the streamed request with a timeout of 2 s ran for 4.0 s on both servers. The replacement also hangs up with `curl --max-time`, and has the same verdicts. Run once on each, it broke all three checks on 040acfe7, and held on b0345681 |
| [KN64](bugs/KN64-dependencies-of-a-busy-store.md)'s, of Jaeger's dependencies | The claim holds in part: **the copy is weaker** | With `--sample-dependencies` it held in 2.7 s, and as it is it got a 504 after 30 s, in one run each. The cure that it names, an estimate that nobody chose, was rightly ruled out. But a fast exact answer would pass too, so the script is not wrong. The 504 at the defaults remains, as J111 allows, and has a row among the known issues |
| [TX1](bugs/TX1-a-run-fails-queries-on-its-backup.md)'s, of a query on a backup | The claim holds | Its second check fails on any answer that is marked as partial, though the request allows one, as K4 does. With the fix, the plain query got a retryable 503 and no loss was counted. The other counted 176,000 of 500,000, and said that 324,000 were left. Without the fix both checks broke, and the control held. A retryable 503 would have passed, and fits K57 better, since those files are not lost |
| [FW7](bugs/fixed/FW7-a-power-cut-stores-a-log-again.md)'s, of a power cut | The claim holds | Its harness can give a thread another's process, so a follower is not killed. With 50 ms put into that gap, five of six runs doubled a log. With the same pause, and each thread's own process, all six held, and no check was changed. So did six runs without the pause, in which no thread met the race. The rare failure itself was not seen again |
| The sweep of SQL statements | The claim holds | One log in 53 has no severity, so a node parses its body, as 040acfe7 did (J24). A payment's JSON then gives it a `user.id`, which the statements read and the reference lacks. It should send `Stratum-Parse: off`. That the wrong answers are the very same on both releases was not checked by a run |
| [KN90](bugs/KN90-the-sweep-of-counts-disagrees.md)'s sweep of counts | The claim holds, and the copy is as strict | Its buckets now go on as the manual's do. A null `step_ms` counts as an absent one did, and only histograms use it. `Stratum-Parse: off` stores the rows that the reference has (J24), so it says nothing of parsed logs. Its questions, seeds and comparison are the same. The three mends were run together, so nothing shows which explains each of the 11 differences |
| The sweep of SQL forms | The claim holds, and the copy is as strict | One log in eight has no severity, so a node parses its body (J24). One body has `"ms": 3`, which is just the extra `00:00:00.003` of both wrong answers. The copy only adds `Stratum-Parse: off`. Its author ran the 209 statements again, and all agreed. The other seven groups had agreed before, and were not run again |
| [The record's check of V82](bugs/fixed/TQ1-the-judge-leaves-out-the-trail.md) | The claim holds, and the copy is as strict | A backup names the rows of all tenants, and the judge's tenants lack `_audit`. The copy adds the restored trail's count, before it changes anything, and still demands equality. It can fail falsely, if the restored store has by then stored an event that the backup held as written ahead. The run that failed was not counted again |
| The record's reading of version 3 | A little weaker | Its copy passes over `@jaeger@warnings` in every answer, where only a stale or shortened one may have it. Mend: pass over it only there |

## Promises

The ids are those of an independent list of what 0.2's manual promised.

### Weakened

Each has a line in the changelog, and what is left of it has a row in the README's known issues.

| promise | verdict | reason |
|---|---|---|
| K15, K22, K35, K37: a retry with an identity is stored once for as long as its rows are kept | **Still weakened** by lasting pairs | Where 0.2 has deleted the ids, a piece that is not certain is stored again. So is one among too many rows. One beside a damaged file now gets a 503. 0.2 left those out, and told the sender. It trades a loss for a double. [The proof](bugs/N-uncertain-late-retries-of-older-logs.md) covers the uncertain piece, but not too many rows, where a lasting 503 would lose the request's new logs |
| K36, V176: ids expire, and what a record takes | **Still dearer** | The ids of a log without a uid take 42 bytes for good, where they took 1 |
| V61: a purge removes what its search finds | **Still narrowed** | `user.id:/^\d+$/` and `status:/^5/` [are refused](bugs/fixed/N-a-fields-pattern-passes-for-vague.md), which is a known issue. To take them was tried and undone |
| J17: Loki's rejected entries get a 400 | **Restored but for one client** | A sender with no `User-Agent` or `Accept` gets a 204 with a header. That is `winston-loki`, which doubled batches without end after a 400 |
| J151: like rules share one search | **Restored since** | It was one on each query node. [One node now searches for all](bugs/fixed/N-a-shared-search-runs-on-each-node.md) |
| V77: masking | **Still narrowed a little** | The decimals of a fraction of up to 17 digits are not masked. Longer ones are again |
| J93, J99: the follower stores every line | **Restored in part** | Lines of a service that the key may not write wait in `--state-dir` until the key is widened. Beyond half of its free space they wait in their file, and are lost if rotation deletes it first. 0.2 stopped at them, and held the file |
| V61, K32: a purge does not keep out new records | **Newly weakened** | A new log of the same time and content as a purged one is rejected, unless its neighbours show that it is new. The reply counts it |
| V76: a store with no purge under way pays nothing | **Newly weakened** | After any purge of logs, a small block that is older than it costs a call to the leader, and the tombstones of its services and times. `retention.md` now states that cost |
| J124: a link has the same rows, in Live too | **Newly weakened** | A link that reaches back to a late row also has rows that Live never listed. In 0.2 it lacked the late ones. `web-ui.md` says so. Mend: let the link hold the start of the range and the snapshot at which Live began |
| J150: a notification is sent until it is confirmed | **Restored in part** | Finished alerts were given up once a receiver's backlog was full. [They now wait in the bucket](bugs/N-a-dead-receiver-blocks-the-others.md), unless that refuses them too. 0.2 dropped those beyond 20,000 in silence. They are also kept only for an hour or a day by a node that lacks their receiver |
| K45, K60, J110: a node without a leader answers stale, and a 503 has one of three causes | **Restored in part** | A stale node that found no trace gave a 503 at once, where 0.2 gave a 404 with a header. [It now waits for the leader](bugs/fixed/N-a-stale-look-up-is-a-503-at-once.md), which restores K60 but for disagreeing clocks. It still gives no stale answer, and a short deadline makes it a 504 |
| V70, V73, J14 | **New exceptions** | A purged record can return if it has a key and no time and its id is lost, or among new neighbours. rsyslog drops what a proxy refuses. They seem to be faults that 0.2 had too, but a sentence in the manual does not fix them |
| V45: audit events are stored when a node stops | **Restored but for an outage** | A node that outlasts the last ingester or leader [leaves them in the bucket](bugs/fixed/AX5-a-clean-stop-loses-audit-events.md). One that stops while the bucket is away loses them |
| J23: syslog that has arrived is stored after SIGTERM | **Restored but for a lost disk** | Without a leader it waits in the bucket, and without that [in `--cache-dir`](bugs/TK8-a-stop-is-not-shown-while-a-write-waits.md). It is lost only if that folder goes too, as a pod's does |
| V69, V70: what a purge reaches | **New exception** | [Syslog in `--cache-dir`](bugs/N-a-purge-misses-syslog-on-a-stopped-nodes-disk.md) holds up no erasure. If its last try had been committed, it is a copy of rows that a purge can have removed |
| J94, J95: what the follower reads | **Newly weakened** | It can ship another program's file that no pattern names, as the first table says |
| J144, J150: a receiver hears each end | **New exceptions** | An end that waited in the bucket is left out if its group fires again, and Alertmanager gets no end from a node that is behind with the rule. Both keep an old end from resolving a new alert |
| J149: missed windows are judged | **New exception**, to a promise that has grown | After a long outage, late records are not judged for windows from before a rule's last 20,000 alerts. The rule says so. 0.2 judged no late record |
| K51, K55, K57: a snapshot stays readable, and only lost files make an answer partial | **New exception**, on a backup | A run deletes its old files at once. 0.2 could not look into a backup |
| The changelog's alert for syslog that cannot be stored | Restored | TT8's fix had silenced it for a key that is bad at a node's start. [That is mended](bugs/fixed/N-a-bad-syslog-key-raises-no-alert.md) |

### Restored, or not weakened

| promise | verdict | reason |
|---|---|---|
| J131: the last ten revisions stay | Restored | Every save makes one ([AL18](bugs/fixed/AL18-a-refused-save-overwrites-a-rollback.md)), so ten unchanged runs of `stratum apply` erased all earlier versions. Now the last ten that differ stay too |
| J18: a syslog message is stored whole up to 256 KiB | Restored | One whose sender stalls is no longer divided. A length before a message without a priority counts only where the manual says, but both RFCs demand a priority |
| J136, J141, J148: rules' limits | Restored | A rule for silence with a `limit` is judged among any number of groups. A rule's services no longer count in its 400 bytes, nor a dead receiver's backlog in its memory |
| J48: the Collector loses nothing that it acknowledged | Restored, and wider | A span from the future is moved back by whole days. A refused key and a deep value of a resource lose nothing |
| V73: a retry does not undo a purge | Restored | Tombstones count for pieces whose ids 0.2 has deleted, and for very small ones. The exceptions are above |
| V1, V150: a bad key gets a 401 or a 403, and a write that is refused for good raises an alert | Changed, and not weakened | With `Stratum-Acknowledged` over gRPC it gets `UNAVAILABLE`, so nothing is dropped. The alert for refused writes then comes after ten minutes, where `StratumDataDropped` came at once. The log still names the sender |
| V69, V70: once a purge is `erased`, no object has its records | Restored | A purge waits while `cluster/syslog/` has an object ([TT5](bugs/fixed/TT5-a-purge-is-erased-beside-left-syslog.md)) |
| V14: a limited write with a foreign record gets a 403, and none of it is stored | Restored | [A change that stored the other records](bugs/fixed/N-a-foreign-document-costs-its-batch.md) was undone. Beside a node of 0.2 the refusal is a 503 |
| V14, over syslog | Changed | Syslog passes over messages of a service that the key may not write, and reports them. It used to stop |
| J22: idle senders of syslog take a sixteenth of the open files | Changed | They may take a quarter, so that fewer wait. The changelog says so |
| V133: `serve` creates a store where there is none | Changed | Beside a similar name it needs `--new-store`. The changelog says so |
| J91: when a file's lines are left out | Not weakened | The exception is narrower. An `app.2.log` that is fetched later is still within it, though the example no longer shows that |
| J30: a date of uncertain order needs `--date-order` | Restored | The learning of a file's order was [undone](bugs/fixed/TZ4-one-quoted-date-turns-a-files-dates-round.md) |
| J20, J21: syslog under a wrong key | Changed, and not weakened | The port stays closed, so senders keep what they have |
| J66, J152, V34 | Not weakened | The README's settings give an SDK the rate of 0.2 again, and a larger queue. A preview finds more. A token with several audiences must have been issued to this client |
| K25, K66, K70, K71, K140, J16, J57, J61, V2, V4, V19, V25, V41, V44, V141 | Stronger | Each has fewer exceptions, or covers more |
| V3, V22, V29, V38, J97, J140, J146, J152, J155, K37 | Stronger since 746b3c5d | A repair of hanging keys is seen, a backup's secret opens less, a flood spares other addresses, a pasted name revokes, a last line waits less, fewer rules fail for others' purges, a preview and "Find the cause" find more, and more retries are known |
| J133: `apply` exits with 2 | Changed, and not weakened | A document that the key may not save gives 4, as it did, and the others are now saved |
| V40, V50, V63, V108, J103, J107, J128, J140 | Changed, and not weakened | The changelog has each |

## The rules that a limited caller sees

This is `crates/api/src/admin/visible_rules.rs`. No server with that file was run.

| case | verdict | reason |
|---|---|---|
| Other services' plain names, negated or not, and other tenants' rules | No leak | They are taken out, and the query is written anew |
| A rule of 0.2 with a relation, as in `in_trace:(service:ledger)` | Was a leak; mended | The migration keeps it if it is no shorter than the default. Its selector lacks the term, so narrowing changed nothing, and `as_seen_by` returned the query as it was typed. It now does that only if `!rule.has_a_relation()` |
| A pattern that could meet the caller's | A small leak, by design | Someone limited to `*-eu` sees `service:merger-acme*`, since that rule can apply to them. The manual now says so |
| A rule such as `-service:ledger` | Harmless | It is shown with an empty query, which tells only that another name was there |
