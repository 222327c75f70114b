# The tests and promises that changed since 0.2

This review is by a second reader, who wrote none of the changes. It covers 040acfe7 to f26d17c1, and the change that made [pairs last](id-window.md) as it stood before it was merged.
Nothing was built, and no Rust test was run. Every verdict comes from reading, but for that on AX9's script. The mends are proposals, and none was tried.

The list was made from every changed or removed line of test code, and from a comparison of moved tests by name. Changes that only follow a signature or a name are left out.

## Tests, oracles and checkers

| test | verdict | reason |
|---|---|---|
| The alerts' simulation: an alert may span two of the model's firings | **Looser than its comment** | It is new. The comment says "while a rule fails", but the code allows it always, and no end is compared with the model's. One alert from the first firing to the last would pass. Mend: allow a span only if a fault covers the gap |
| The same: Alertmanager need hold an alert for a second | **Too loose** | Nothing bounds the period's start, so a period of any *later* firing satisfies every earlier one. The manual promises a minute for an alert that was already over. `alertmanager_holds_a_late_alert…` checks the lengths, but for one node and one firing. Mend: demand an alert with each `startsAt` that the webhook heard |
| `removal::model`, which allows a reply of equal records | **Looser than its comment** | It is new, and its rows are compared exactly. But it allows that reply for spans, uids and keys too, and where no rule rejects anything. Those must get a plain 200 (K30). Mend: allow it only for logs known by their times, of which a rule has rejected some |
| The checker's `lose_catalog`, which accepts exit code 3 | Rightly changed, **a little too wide** | An unconfirmed upload used to give the same warning with 0, and each record is still counted. But lost records and lost tombstones give 3 too, and would pass beside that warning. Mended: it also demands that their two headings are absent |
| Syslog's `fuzz_frames` | **Weaker** | Frames are now trimmed at their ends, but the test ignores tabs, line breaks, form feeds and NULs everywhere. So it would miss their loss within a message. Mend: also demand that each frame is an unbroken slice of the stream |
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
| Loki's two tests of rejected entries | Changed with J17, below | They check the same counts and rows, and a 400 if nothing is stored. `an_entry_with_endless_metadata…` no longer checks that the sender is told |
| `every_command_and_route_says_that_it_is_stale` | Stricter | Version 3 must have the warning, and a raw trace must not |
| `no_input_escapes_its_literal` | As strict | `union` is a function that the compiler now writes. None of the generator's fixed pieces has that word |
| `steps_fold_into_one_scan` | Rightly changed | It is still exact, with a pattern that leaves out a CR |
| `in_a_flood_of_retries_live_files_are_only_sought…` | Rightly removed | It demanded the fault. `a_flood_of_retries_is_read_and_drains…` replaces it |
| `a_mirror_follows…`, `a_long_reply_is_never_held_whole`, `a_lone_m_may_be_meant_as_months` | Replaced | By `a_backup_follows_what_was_saved…`, `a_long_bulk_reply_is_never_held_whole` and `a_lone_m_is_refused…` |
| `revisions_go_on_after_a_deletion…` | Changed with J131, below | It no longer demands that an unchanged save makes no revision |
| The Collector's `requests_are_cut…`, the shippers' settings, the window's words, the bucket's error codes | Stricter | Each has more cases, or takes its settings from the manual |

## The tests of lasting pairs

| test | verdict | reason |
|---|---|---|
| `late_retries` | **Weaker** | Its logs now have uids, and `gap_of` gives no gap for those. So `an_outage_never_makes_a_certain_retry_count_as_rejected` no longer reaches `block_times`, and the test of skipped logs reads no rows, where it read two row groups. That code still judges 0.2's logs and lost ids. The end-to-end tests of lost ids mostly ignore the reply's count. Mend: also run both old tests without uids, and with lost ids |
| `by_rows`: expired ids | Stricter | Rows and replies must equal those of a store that keeps every id, with no excuse. The changed marks follow from that, or from one record cancelling only one under a key |
| `by_rows`: lost ids | As strict | The old cases remain, and keys are added |
| `by_rows`: pairs that 0.2 dropped | **Weaker, with the product** | A true retry `a@1001 b@1002` gave `--2`, and now must give `++`. See K15 below |
| `resending` | Rightly changed | The counts of rows are the same. Only five spans are still compared with rows, so 55 became 5 |
| `purges::a_retry_brings_nothing_back_even_once_its_ids_are_gone` | **Narrower** | Its logs keep their 99 pairs, so only its spans meet tombstones. Mend: add logs with uids |
| The simulation's `note_rejections` | Stricter | Only lost ids excuse a new line that is left out |
| `a_file_that_gives_only_errors…` | As strict | It has the same 45 s, and gains a twin with slow errors |

## Outside scripts that were said to be wrong

| script | verdict | reason |
|---|---|---|
| AX9's, of the audit trail | The claim holds, and the replacement is as strict | Its timeout is for each read, and lines of progress renew it: the streamed request with a timeout of 2 s ran for 4.0 s on both servers. The replacement also hangs up with `curl --max-time`, and has the same verdicts. Run once on each, it broke all three checks on 040acfe7, and held on b0345681 |
| KN64's, of Jaeger's dependencies | The claim holds in part | It demands only a 200, which a fast exact answer would give too. But the cure that it names, an estimate that nobody chose, was rightly ruled out. It should start its node with `--sample-dependencies`. Without that flag the 504 remains, as J111 allows |
| The sweep of SQL statements | The claim holds | One log in 53 has no severity, so a node parses its body, as 040acfe7 did (J24). A payment's JSON then gives it a `user.id`, which the statements read and the reference lacks. It should send `Stratum-Parse: off`. That the wrong answers are the very same on both releases was not checked by a run |

## Promises

The ids are those of an independent list of what 0.2's manual promised.

| promise | verdict | reason |
|---|---|---|
| K15, K22, K35, K37: a retry with an identity is stored once for as long as its rows are kept | **Weakened** by lasting pairs | Where 0.2 has deleted the ids, a piece that is not certain is now stored again. So is one beside a damaged file, or among too many rows. 0.2 left those out, and told the sender. The changelog says so. It trades a loss for a double, but retries of what 0.2 stored were to stay known. Mend: judge them as after lost ids, or list this as a known issue |
| K36, V176: ids expire, and what a record takes | **Dearer** | The ids of a log without a uid take 42 bytes for good, where they took 1. The changelog says so |
| J17: Loki's rejected entries get a 400 | **Weakened** | The reply is a 204 with a header that shippers do not read, so senders no longer learn of it. That is sound, since the 400 doubled batches without end. But **the changelog does not have it** |
| J151: like rules share one search | **Weakened a little** | It is one on each query node, each for its own rules' services. The changelog does not have it |
| J91: when a file's lines are left out | Not weakened | The exception is narrower. An `app.2.log` that is fetched later is still within it, though the example no longer shows that |
| J131: the last ten revisions stay | **Weakened in effect** | Every save makes one, so ten unchanged runs of `stratum apply` erase all earlier versions. Only [AL18](bugs/AL18-a-refused-save-overwrites-a-rollback.md)'s file says so. Mend: delete repeated revisions first |
| J18: a syslog message is stored whole up to 256 KiB | **Weakened a little** | One of over 4 KiB is divided if its sender stalls for 5 s while the node is full. No text is lost |
| J93, V14: the follower stores every line; a limited write is refused whole | Changed | The follower and syslog now pass over lines of a service that the key may not write, and report them. They used to stop |
| J136, J141, J148: rules' limits | Narrowed a little | A rule for silence fails beyond 100,000 groups even with a `limit`. A rule's services count in its 400 bytes, and unconfirmed alerts in its memory |
| V77: masking | Narrowed a little | The decimals of a fraction are no longer masked |
| V73, V45, J14, J48 | **New exceptions** | A purged record without a time can return once its id is lost. Audit events are lost if the last ingester stops first. rsyslog drops what a proxy refuses. The Collector drops a span from the future. They seem to be faults that 0.2 had too, but a sentence in the manual does not fix them |
| V40, V50, V63, V108, J103, J107, J110, J128, J140 | Changed, and not weakened | The changelog has each |

In the changelog, "Access and the audit trail" is empty. Its entries stand under "Searches, SQL and Jaeger's API".

## The rules that a limited caller sees

This is `crates/api/src/admin/visible_rules.rs`. No server with that file was run.

| case | verdict | reason |
|---|---|---|
| Other services' plain names, negated or not, and other tenants' rules | No leak | They are taken out, and the query is written anew |
| A rule of 0.2 with a relation, as in `in_trace:(service:ledger)` | **A leak** | The migration keeps it if it is no shorter than the default. Its selector lacks the term, so narrowing changes nothing, and `as_seen_by` returns the query as it was typed, with whatever the relation names. Mend: return the typed query only if `!rule.has_a_relation()` |
| A pattern that could meet the caller's | **A small leak, by design** | Someone limited to `*-eu` sees `service:merger-acme*`. That rule can apply to them, but the manual says that they see no other name. Mend: say so there |
| A rule such as `-service:ledger` | Harmless | It is shown with an empty query, which tells only that another name was there |
