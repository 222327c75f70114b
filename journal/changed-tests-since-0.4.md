# A second reading of the changed tests and promises

A fault test that fails must be answered by a fix of the system. Its limits, timing, workload and seed may not change, and a test that is itself wrong must be replaced by one as strict, which someone else checks. This is that check, for the bug fixes from commit 2d182926 to 0fd1bd74. It was made by a second reader, which is a model, and which wrote none of the changes.

The reader went through the authors' lists, the changes to existing tests, models and judges, and the changes to the manual. It built and ran nothing. It did not read Loki's source, and it knows the uncommitted first forms of new tests only from their authors' accounts.

Five changes are weaker. Four of them concern tests that are new in this round. No seed of an existing test was changed, no judge of the fault checker in `crates/lab/src/check` was touched, and the only newly ignored test is a new one.

## Changed tests

| test | verdict | why, and the mend |
|---|---|---|
| `wide_retries::a_flood_of_narrow_retries_finishes_every_check_that_it_begins` (new) | **weaker** | It failed with reads of 2 s, and its reads were then shortened to 1 s. The test was not wrong: on such a bucket a retry gets through only on a node that has already checked it, though any node should answer it (K157). **Mend:** make the delay and the number of requests parameters, keep the present case, and add the first one, with 2 s and 100 requests. Until that passes, make it a `known_issue_` test with a row in the known issues. |
| `arrivals::tests::many_senders_on_slow_links_of_their_own_come_to_be_let_in_together` (new) | **weaker** | Its run grew from two minutes to three, of which only the last is judged, because the limit rises slowly. That doubles the time for which slow senders may be refused on an idle link. `a_full_link_keeps_finishing_bodies` shares that model. **Mend:** give `goodput` the length of its run, and judge the second minute again in both tests. Keep any case that then fails as a `known_issue_` test, with a row in the known issues. |
| `overload::a_node_on_which_many_bodies_crawl_refuses_another_before_it_is_sent` (new) | **weaker** | Commit 41b72f8b has its senders state `Grpc-Timeout`, which ordinary HTTP senders do not. So no test of real processes shows that a closed connection starts the limit, and the cure of WL3 over HTTP rests on that. By its author's account the changed test was compiled and not run. **Mend:** keep it, restore its form of a40ccff9 as a second test, in which senders state nothing and give up, and run both. If the second fails, fix the node. |
| `design_load::the_end_of_a_dense_hour_is_no_event` (new) | **weaker** | The prototype, which was never on the main branch, allowed 8,000 files, 1,200 tiny ones and 5,000 for 15 minutes. This allows 11,000 and 40 more a minute, 1,500 and 3 more a minute, and 5,600. It runs longer and has more bounds, but those were fitted to the new policy's own results, so it guards against a regression and shows no target to be met. **Mend:** say that in its comment, and add a `known_issue_` test that holds the first 45 minutes to the prototype's bounds and to 27 cores in any minute. |
| The LogQL evaluator's new excuse, "a dot beside a group, against a line break" | **weaker** | Such filters were judged before, and now any with both `(` and `.` is not. A unit test has four of them. **Mend:** have `runs_no_expression` strip a group around the whole expression or a whole choice, return false for other groups, and delete the excuse. Check it against the twelve cases of `a_dot_matches_a_line_break_where_it_does_in_loki`. |
| The rest of the LogQL evaluator, and its random logs and queries | follows an intended change | It now follows Loki's source (WE1 to WE14), and has lost three excuses. The generators only gained cases, and the seeds, counts and demands are the same. It was changed together with the code, so their agreement is no independent evidence. |
| `json_that_breaks_keeps_the_fields_before` | follows an intended change | It demanded two answers that the fix of LogQL changes. `json_forgives_what_loki_does` has its other cases, and ten times the depth. |
| The outside script of WE15 | as strict | The old one passed on two words in the manual. The new one always sends its queries, and tests both sides of both limits. |
| The outside script of WF8 | as strict | It demanded no error for a traceback after a DEBUG line, which is the same text as a crash, and which the manual already made an error. It now demands exactly ten, and adds a crash. That part of WF8 is a stated limit, and is not fixed. |
| The outside scripts of WD1, WD2, WD9 and WD10 | follows an intended change | They wait for feature level 4 where they waited for 3. Their verdicts are the same. |
| The two tests of `slow_retries`, which were deleted | follows an intended change | They demanded the old K39 and K40 for 200 files. `wide_retries` tests the new rule on both sides of its bound, and `retry_checks` still has a file that is lost after a check has passed it. |
| The model of retries in `dedup`, invariant 3 | as strict | Every history that it judged is still judged, and more are. What it still excuses of coarse pieces has a bug file and a `known_issue_` test. Its store also keeps the ties of level 4. |
| The catalog's simulation | as strict | It gained three assertions. It fails on rare seeds beyond those of CI, as it did before, and that is listed as open. |
| `accidents::readings` (new) | as strict | One form's times were changed after its first run, since two lines shared a time. Such a request has no identity, so the test had demanded what is not promised. |
| The main benchmark (WL12) | as strict | The judge is unchanged. The client now reads the clock at each try, as ClickHouse's does. The run at full size has not been repeated. |
| `design_load::a_day_and_two_midnights` (new, ignored) | as strict | It fails three bounds, which were left as they are, and it says so. The known issues name only the small files, and should also name the rows without a summary and the cuts under 16 kB. |
| `a_rule_that_is_made_more_frequent_has_missed_no_window` | follows an intended change | It demanded the skip that is WI11. Its replacement demands the page, and adds a case. |
| `late_records_fire_once_however_late_and_in_however_many_parts` | follows an intended change | It allows the one repeated start of WI10, only with an earlier date and within 6 s. |
| `records_that_come_late_while_no_node_runs_fire` and `deferred_windows_get_their_first_result_from_an_edit_and_stay_open` | follows an intended change | They wait 40 s and 50 s longer for an end, which is the hold of WI1. The first still demands its start within 30 s. |
| `the_steps_say_which_groups_would_be_kept_without_rows` and `silence_and_hidden_groups_are_judged_whatever_the_steps` | follows an intended change | They demanded WI6, against the manual. |
| `a_long_preview_of_a_rate_or_a_sum_finds_each_burst` | follows an intended change | A low sum no longer ends for lack of rows (WI12), so two healthy logs end it. The expected times are the same. |
| The simulation of alerts, and its fake node | as strict | It gained an assertion and a variant. The old variants draw the same numbers. |
| `a_purge_of_several_terms_takes_only_the_alerts_that_quote_them_all`, and one assertion in `purged_values` | follows an intended change | They demanded KA3. The fix narrows V214. |
| `a_log_loses_an_id_that_would_give_away_what_is_masked` and `neither_does_a_later_line_or_a_log_s_id` | follows an intended change | Datadog's ids are now kept (KA5), and another case takes each one's place. The fix narrows V192. |
| `a_rule_for_a_level_without_logs_turns_none_away_once_it_is_gone` | follows an intended change | It expected the rejection of a log that was later than the dropped one, which V204 never promised (XC9). It now tests that very time, and one more spared log. |
| The tests of `winston-loki`, of which two were deleted, and the lists of routes | follows an intended change | J17 changed. Both the 400 and the lenient 204 are asserted. |
| The upgrade tests and `python::everyday` | as strict | The rolling upgrades now start from both releases. Four tests that are about release 0.3 stay with it, and the Makefile supplies both programs, so none is skipped. |
| `query::tests::overload` and `a_slow_search_is_refused_before_the_runtime_is_out_of_threads` | as strict | Their setups follow the new lanes and pools, with the same bounds and seeds. When one failed, the system was changed. |
| The restore in `signon.test.ts`, `unusable_settings_are_named_but_not_quoted`, and the tests of masking, erasure, relations and stack traces that gained steps | as strict | They only demand more. |
| The others, such as `in_flight::tests::play`, `joined_lines::log_of`, and those of `debt`, `ranges`, `rebuild` and `wire` | as strict | They follow new arguments, fields and versions. `rebuild` lost an assertion on a result that no longer exists. |

## Narrowed promises

Only these were meant to change: the check of a wide retry (K39, K40 and V97), long LogQL queries by GET (J203), Loki's 204 (J17), small nodes and backups, three delays and repeats of alerts, and short fields that equal a masked word. The table has what goes beyond them. "Changed" means that the behaviour is new. "Stated" means that the documents now admit what seems to have been so before.

| promise | what is now less | kind |
|---|---|---|
| J161, V73 | A different log from `_bulk`, Loki's route or `/api/v1/lines` is rejected if it only shares the service and exact time of a purged log from below level 4. Its content had to be equal too. | changed |
| V73, V155 | A purged log whose time has `p.m.` or certain offsets can return in a re-batched retry, since it is now read at another time. | changed |
| V73, V155, J174 | The upgrade's table has four more ways to double older records or undo their purge: by a retry to an old node, with a uid but no time, beside rejected logs, and after a forwarder's record was cut or moved. | stated |
| K157, K65 | If reads take 2 s, a narrow retry gets through only on a node that has checked it before. Only the journal says so. The allowed change covers retries beyond the bound, and these are within it. | changed |
| K39, as newly worded | The store also forgets known damage after 1,024 later reports, and knows of none under a leader of release 0.4. Only the journal says so. | changed |
| K15, K29, V209 | A mute or rule that begins between two tries can double the logs that it spares. A forwarder's logs without uids that get another time can be doubled too. | stated |
| K43, K164, V222 | Once ids are lost, a log without a uid or time can be doubled (WG8), and about one simulated run in 900 loses or doubles a record unexplained. | stated |
| K123, J162 | Each line of a stack trace takes an id, so a request reaches its 413 sooner. | changed |
| J177, J64 | With the README's settings, Python's and Node's SDKs drop the end of a burst as they exit. Node's exporter never retries over gRPC. | stated |
| J57, J61 | One deep value in protobuf costs the Collector's whole batch. | stated |
| J160, J164 | Fluent Bit's `es` output is no longer told of a forbidden or too new document if others of its batch were stored. | changed |
| V192, V197 | A card number in `dd.trace_id` or `dd.span_id` is stored in the clear. | changed |
| V190, V193, V194 | A value on a later line is not masked after a bare `cvv=`, or from a line with a time and a level on. The names of attributes that a node adds are not masked. | changed |
| V195 | From an older `stratum ingest`, or a pipe below level 4, patterns and keys miss parts of a JSON line. The parts of a line that the kubelet rotates within are masked apart. | stated |
| V203 | Masking costs a third more for a line of JSON, and twice as much for a record that it changes. | changed |
| V196, V207 | Below level 4, the masking and mutes of all tenants may have only 128 KiB together. | stated |
| V214, V216 | A purge erases an alert only if that also names the purge's service and level. Others stay, and are listed. | changed |
| V69, V70 | An erased purge can leave, for a day, an attribute's name that only expired records had. | stated |
| V76 | Each purge also derives again the indexes and summaries of the day that the retention's end divides. | changed |
| V59 | The longest retention does not end on a whole minute. | stated |
| V104, V112, V206 | A recovery without the last commit lifts every mute, and names it. | changed |
| J169, J170, J171 | A stack trace is also parted by a pause that a runtime's times show, and from an INFO line with a word such as `error`. Printed stacks and thread dumps are no errors. Rotation and JSON arrays are newly listed as parting one. | changed |
| J97 | A stack trace can wait 30 s for an unfinished line, where a second was promised. It had waited an hour. | stated |
| J96 | Static pods, and Deployments with long names, get other services, which keys, rules and mutes must be told of. | changed |
| J20, J21 | The port for syslog stays closed until the node has heard from a leader. | changed |
| J140 | The group without any field of `by` is not watched for silence. A healthy service can page as silent after an outage of writes alone. | stated |
| J223, J225 | After an edit the newest window waits for `delay`, and is not evaluated "at once". An edit of `by` can forget a silent group whose records have expired. | stated |
| J136, J147, J151 | A rule fails if its measure skips all of a group's values, and such a service's rule shares no search. A group with both durations and bare numbers is judged by one kind. | changed |
| K59, K65, V27 | A node with a full link refuses bodies of over 32 KiB, and very slow senders take minutes to be let in together. | changed |
| K61, V149 | Under debt a node also refuses any large request, and has a ceiling on all that it takes. | changed |
| K117, J206, K150 | One person's queries of one kind get fewer slots. MCP and small Flight answers can be refused while replies are unread. | changed |
| K7, K154, V175 | A dense hour takes up to 40 minutes to settle and keeps about 250 small files. The backlog in the status can be seconds old. A month is projected to have 1.5M data files where it had 900,000, and 12 TB more. | changed |
| K167 | A few late logs can leave a busy store without timelines (XA4). | stated |
| J187, J191, J196 | LogQL has a further difference from Loki, in the anchors of label filters. The fields of syslog and of older lines split series, and `json` finds nothing in lines that were not pushed to Loki's route. | stated |
| V154 | Beside release 0.3, a cursor of any search of spans gets a 410. | changed |
| V152, V187 | Every command needs nodes that are at least as new as it is. For `stratum mask` that is new. | changed |
| V169 | A node refuses to start with a password in the URL of any endpoint. | changed |
| J115 | MCP's `stats` takes no `limit`. | stated |

Most of the changed rows are the price of a fix, and many have a line in the changelog. The first, second and fourth rows, and that of V192, matter most: they reject a new record, undo a purge, can keep a retry from its ack, and store a card number.

## What was done about it

| finding | outcome |
|---|---|
| The flood of narrow retries | The case with reads of 2 s is back. It fails, so it is a [known issue](bugs/N-slow-reads-keep-a-retry-from-its-ack.md) |
| The model of slow senders | Both tests judge the second minute and the third, and pass |
| The crawling bodies | The form without a stated timeout is back beside the other, and passes |
| The bounds of `design_load`; the evaluator's excuse | Not mended yet |
| Masking's narrowed rules for later lines | Mostly restored, with [XE5](bugs/fixed/XE5-a-cut-value-of-several-lines-is-stored.md) and its kin |

Four later changes have had no second reader. A test of `accidents::readings` demanded the rejection that is XF4, and now uses a precise time. Two assertions in `mask/src/tests.rs` demanded what XE5 showed to be a leak. The bound of the new test of XD2 was doubled, since its review runs twice. And [one seed](bugs/N-a-rebuild-with-a-doubt-doubles-a-twin.md) of the story of accidents is now expected to fail.
