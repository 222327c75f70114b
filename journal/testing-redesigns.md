# Testing the redesigns of the shipper, searches, alerts and the web UI

An independent test of the changes since release 0.3, by a reader who wrote none of them. It took about half an hour on a busy machine, with real nodes, small loads, and 0.3 to compare with.

## What broke

| what | since | outcome |
|---|---|---|
| The start of a stack trace was lost if its rest was stored first, the run was killed, and `--state-dir` was lost. A link that stalls large requests showed it, for a load and for a follower | new | Fixed: [the rest waits for its start](stack-traces.md#the-rest-waits-for-its-start) |
| A follower that restarts within a stack trace of over 256 KiB stores some of its lines again. It counts the length from the 512 lines that it parses again, and so divides the trace elsewhere | new | Fixed later, with [KN107](bugs/fixed/KN107-the-first-lines-of-a-stack-trace.md) |
| A double click on Save overruled a conflict. The first click fetched the other person's change, and the second replaced it before the warning could be read | new | Fixed, for dashboards and rules |
| A 64-bit trace id, without its zeros or in a `traceparent`, missed logs that mention it with 32 digits: it found 68 of 92 | 0.3 found fewer | Fixed |
| A purge of a bare number of 13 digits or more also takes logs that have it with leading zeros, since it may be a trace's id. `4111111111111` took `order 0004111111111111` | new | Fixed: a decimal number has no other spellings (KN122) |
| `no_history_of_logrotate_and_kills_loses_a_line` failed once, beside seven other tests: history 15, with `renamecopy` and times in whole seconds, doubled 400 lines. It has no stack trace | unknown | [Explained and fixed later](following-through-races.md). To find a rate it was run eight more times on each release, with 75 other histories of `renamecopy`. None failed |

## What held

| area | what was tried |
|---|---|
| The follower | 15 histories of stack traces, with kills and a frozen node: rotation by renaming, by an inner counter and by `copytruncate`, CRI's partial lines, and a start on 0.3. No line was lost or doubled. Of three more with traces over 256 KiB, two doubled lines, and none lost one |
| Searches | 71 filters on numbers, ids, braces and spans without an end. Rows, the histogram, `stats` and the shown predicate agreed, in a cluster mixed with 0.3, after compaction, and on new nodes alone. That store stayed at level 2 |
| Refusals | Of 17 odd rules, five were refused as LogQL or TraceQL, among them `{id=5}` and `cmd=~"a"`. In quotes `{id=5}` is saved, and as a search it finds the rows that have it |
| Pages | Files were deleted, and put back after the first partial page. Every later page was marked, and no row came twice |
| Counts against DuckDB | 2,618 answers, from fresh rows to damaged files. The script needed two mends, since it knew neither a `step_ms` of null nor that the node reads a level from a body, as 0.3 does too. Then 23 differed, all in `bucket(duration)` above 7,000 s, where its own list of bounds ends |
| Alerts | Five rules went from 0.3 to this release, back, and forth again, with late records before and after an edit. `judged_from` survived. Templates were filled once, even for a service named `{{ $value }}`. Repeats of an end did not end the group's next alert in Alertmanager. While 0.3 owned a rule, it paged for a window that an edit had closed |
| Large records | 14 shapes, each sent to two nodes, among them emoji, bytes, a key of 2 MiB, 60,000 attributes and 50,000 events. A uid of 2 MiB is rejected. Two logs of one nanosecond that differ only after the cut become equal, and their resend is doubled, as that of any two equal logs is |
| The web UI | Three edits of a dashboard with twin panels, a deletion during an edit, a rule's hidden fields, Services with spans without an end, and the purge dialog |
| The outside scripts | VA1 to VA13, and VA15, hold. VA14 is not fixed, and was not run |

Not tried: limited keys, alerts during an outage of the bucket or beside a purge, two live owners of a rule, and the real Collector.

## The changed tests, read a second time

| tests | verdict |
|---|---|
| The follower's restarts and sweep | As strict, for what [the follower now promises](following-by-patterns.md). The neighbour's file is back, and the eight old schemes allow no more doubles than before |
| Searches and SQL | As strict, or stricter. The longer timeouts change no assertion. The tests of stated readings assert exact answers. `nested_draws.slt` and `mixed_padding.slt` no longer record the right answer |
| The web UI | As strict, or stricter |
| Alerts' edits and purges | Weaker by design, and exact about the new rule. But `a_share_or_a_difference_that_has_lost_records_fires_and_says_so` no longer says which groups fire |
| The alerts' simulation | **Weaker.** An earlier start may stand in for a later one, which is sound, since Alertmanager shows only one. But just one rule still has its query edited under partitions, pauses and faults of the bucket, and the model of edits has none of those |
| The model of edits | It was loosened twice after it failed. The manual's limits state what a kill loses, and not that two owners may both be first |
| `a_rule_fires_for_the_sick_service_alone_and_resolves_while_nodes_die` | **Not as strict.** After it failed it was given a wait, which avoids its case. If a kill loses the receipt of an alert's start, and the alert ends as that is sent again, Alertmanager resolves it six minutes late. In 0.3 it was one minute. That has [since been fixed](alerts-after-a-kill.md) |

## The tests that the last known losses changed

These were read by someone who changed none of them, from 0bf0ead0 to f8e23383.

| test | verdict |
|---|---|
| `a_rule_fires_for_the_sick_service_alone_and_resolves_while_nodes_die` | As strict as at first. The wait is gone |
| `rows_that_have_expired_are_not_taken_for_silence` | Stricter. A kill may no longer raise a failure, and a real outage still must |
| The alerts' simulation, with edits | The first run demands what it did. The second is new, and excuses only firings that need late lines, as the manual does. It counts a line as late from the window's end, though the rules wait 4 to 10 s, so it could demand a little more |
| The alerts' simulation, earlier start | Stricter than before, and weaker than at first. Justified: Alertmanager shows the same either way |
| The model of edits: kills and two owners | The excuse for a kill is stricter. That for a rival is justified, since no node sees an unwritten result. **But one check had become weaker unannounced:** any earlier revision could page, however long after a later one's written result. Before, it had one second. That bound is back, and the model passes |
| `STRATUM_SEEDS` | CI does not set it, so the seeds of bugs still run |
| The follower's model of races: the wait of 100 ms | Justified. It passes with the model's second, as it would on a real clock, and no loss is excused |
| The same: doubles of text without times | **Wider than the sweep that it cites,** which allows none where rotation keeps inodes. The model now has that limit too, and passes. Elsewhere it is justified by the manual, which was narrowed for it. The number of doubles has no bound |
| The model of retries, invariant 4 | Stricter: only rows from below level 3 are excused |
| The same: the store that loses its ids gets those in `_name` back | Justified, since a node restores them, and refuses such records meanwhile. The model no longer has that interval, which only the tests of `accidents` cover |
| The same: invariant 7 | New, so nothing is weaker. The cases that it leaves out are in the manual |
| KN104's and PG12's tests, `retry_column_tests`, the simulation's tombstones | As strict, or stricter. The tombstones call the product's `tombstone_delivery`, so only the model's invariant 4 and the ingester's test would notice a fault in that |
| `accidents::second_loss` | The new test fails without the fix, and the one that it replaced did not. But that one's history, a second loss after a recovery from the first and with purged logs, now has no test |
| Stack traces: the two known issues, and the run that is killed | Stricter: they compare every line. The last no longer asks that the two frames be one log, which the design no longer promises. The test of a lost state now begins with unique text, which is justified: any other changed file is stored again without its state |
| `what_was_sent_a_line_at_a_time_stays_so_and_what_follows_is_joined` | **Deleted with the boundaries that it edited.** Its case remains: 0.3 has loaded the start of a stack trace, and this release loads the rest. No test runs that with 0.3's command. One run by hand stored each line once |
| The history of repeated queries, with one seed of thresholds for all nodes | Justified. Nodes of one release share those constants. A release that changes one must still be tried beside the last |
