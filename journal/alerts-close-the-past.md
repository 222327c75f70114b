# An edit closes an alert rule's past

[alerts-by-name.md](alerts-by-name.md) made rules evaluate a window again when it gains records. It also reversed the guess that "an edit says nothing about the past", since people edit rules during the very incident that makes records late. This entry takes that back.

## The problem

A lowered limit made every earlier burst a breach, and any reason to search such a window again then paged for it. Each fix tried to tell *why* a window's result had changed, and each left a case or caused one.

| fix | what it added | what was left |
|---|---|---|
| [TQ8](bugs/fixed/TQ8-an-outage-has-an-edited-rule-judge-old-windows.md) | A census of the tenant's rows at each edit | An edit within an outage; another service's log ([UA2](bugs/fixed/UA2-a-late-log-lets-an-edit-reach-back.md)) |
| [TW8](bugs/TW8-a-relation-has-a-purge-or-an-edit-page-for-the-past.md) | A search of the snapshot before the late rows | One changed window let its group page in all ([UA3](bugs/fixed/UA3-a-changed-group-pages-in-other-windows.md)) |
| [TE5](bugs/TE5-a-late-log-pages-for-removed-rows.md) | A search of the late rows alone | Outages, relations, and the group that has the late row |
| [TS5](bugs/fixed/TS5-a-readable-state-has-old-windows-judged-anew.md) | The results of a provisional state, with a snapshot | States that are unreadable for ten minutes |

The simulation saw none of this, since it made only edits that leave the firings as they are, and no purge.

## The options

| option | why, or why not |
|---|---|
| Evaluate each window once, as Prometheus and vmalert do | Stratum refuses writes in an outage, so it makes records late itself, and their errors would page nobody (CV1) |
| Go on mending the census | Ten records that came on time and ten that came in an outage leave the same store. No count taken afterwards tells them apart |
| Keep each window's own revision, and evaluate it by that | It loses nothing. But an earlier search may quote a purged value, rules that share a search would split by revision, and a limit that was raised to stop a storm would go on paging for it |
| **Evaluate a window again only by the condition that first did** | Chosen. An edit closes all evaluated windows but the newest, and nothing asks why a result has changed |

Users lose the alerts for late records from before an edit. The preview shows those, and `judged_from` says where they begin. After a purge, a ratio can page in a group that has no late rows, and says so. A rule with over 20,000 remembered alerts fails for older late records.

The change itself deleted 315 lines of the crate, net, and three kinds of search. With repeated ends, the sweep of purges and the imports of more files, the crate went from 6,977 lines to 6,946, without tests.

## The model

`tests::edit_simulation` gives each revision a limit and a query of its own, so the log of searches shows which condition came first. It mixes edits, purges, late rows, timeouts, kills and outages of 700 s. Release 0.3 fails 54 of its first 60 seeds, though it meant some of those pages: the late records from before an edit.

The first version of the change passed those 60, and failed 9 of the next 1,440.

- **Wrong guess: the time of the edit is enough.** Deferred windows got their first result from the new condition, and were then below that floor, so their late records paged nobody. That was eight seeds, and it is what happens when someone makes a rule cheaper in an overload. The state now keeps those windows as `missed`. The same set serves a merge with a provisional state, and replaced a second one.
- **The model was wrong twice.** It let a kill lose the results of the last 20 windows. A node writes 20 *periods* after it has evaluated, and in a catch-up that is many more windows. The model and the manual now say so. And in two of 2,000 later seeds, two owners each gave one missed window its first result within a second, by different revisions, which only a lease could prevent.

That loss is what is left: such windows count as missed, and an edit before the takeover applies to them. Writing the state after each window would end it, for a PUT of each shard at each period. [That has since been done](alerts-after-a-kill.md).

A replay reads no closed window, not even for the sake of `for`. It could have used them to learn how long a group had been pending. But any late row would then have made the edit page for a wait that the old condition had seen as healthy.

## The layout

Seventeen files imported each other in a circle, through `state → census → runner`. Now `eval` has no I/O and no clocks, and `store`, `notify` and `run` each import only those before them. The replay of past windows was half I/O, and is now a value that is handed windows.

One replay for late records, edits and outages was the aim. An edit now needs none. A catch-up after an outage still runs on the rule's own state, since only that knows the silent groups. All of them take the one step `evaluate`.

Stored fields keep their names, so nodes of 0.3 and these take over each other's states. A real node was switched between the two four times, with an edit and a burst at each step. Each alert was heard once, and a lasting one never ended.

## The seeds

A seed is a poor regression test: any change of timing deals it other faults. So the nine fixes of [the earlier seeds](bugs/N-merges-of-alert-states-go-wrong.md) were each switched off, and about 700 seeds were run with and without pauses. Those showed five of the nine, mostly with one or two seeds each, and of the seven seeds among them that had been kept for a bug, one still showed it. The pure core makes better tests: `tests::merges` writes two owners' windows as `".#"` and `"...##"`. Seven of the nine now fail a test without timing when switched off. The other two, of seeds 425 and 1649, fail seeds 425 and 619.

| seed | cause | now |
|---|---|---|
| 940, new | **A firing was missed.** One owner had an alert, and the other a later one of the same group. The merge took them for one, and kept the later | The earlier is taken over as ended, if a healthy window lies between |
| 930, new | An end was dated too early, at a window in which the other owner's alert had been waiting for `for` | Those windows count as a breach |
| 1566, new | An alert ended in the window in which it began. A merge brought it while this owner's slower search of that window, which lacked the late rows, was under way | That answer is dropped |
| 1996, 2345 and 2594, new | [A repeated end](alerts-delivery.md), which was new, overtook another owner's start | It waits while a window is due |
| 1924, and now 1348 and 1995 | Two owners told a webhook of one alert with two starts. The merge keeps the earlier, and Alertmanager, which can show only that one, never got the later | The check was wrong. It accepts an earlier start of the same firing, if that alert spans the later one |
| 2967 | A stored state's alert must end as soon as it meets a provisional state whose alert of that group has ended, or Alertmanager would be sent it again. Nobody has evaluated the windows between by then | The end is dated by the first window that is known to be healthy, and the manual says so. Correcting it during the catch-up would need ends that are not final, in every merge, for a date alone |
| 1364, 1825 | A node that was behind sent an old end after another's new start | It was fixed, and its own test fails without the fix |
| 1919 | An overload during a replay passed for an alert's end | The same |

With the first two of those fixed, seeds 900 to 2899 ran with and without pauses. Six of the 4,000 runs failed, and they are the other new ones above. All six pass now, and CI runs them. The 4,000 were not run again after those last fixes.

[KN48](bugs/fixed/KN48-a-run-missed-17-alerts.md)'s 17 missed alerts stay unexplained. That build had no merges, and its logs are gone. It evaluated each window once and gave windows up after timeouts, and either would explain them.
