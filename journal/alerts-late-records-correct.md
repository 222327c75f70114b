# Late records correct an alert

Since [an edit closes the past](alerts-close-the-past.md), a window that gains records has been evaluated again. But that could only add an alert. Independent testing showed four results that it left wrong: an end ([WI1](bugs/fixed/WI1-a-late-incident-resolves-at-once.md)), a start ([WI10](bugs/fixed/WI10-a-late-alert-is-dated-from-its-delivery.md)), a wait ([WI4](bugs/fixed/WI4-a-wait-counts-windows-that-became-healthy.md)) and silence after an outage ([WI8](bugs/fixed/WI8-an-outage-pages-healthy-services.md)). The simulation had missed them, since its late lines came all at once.

## The end

| option | why, or why not |
|---|---|
| Learn how late each rule's records come, and wait for them | One slow shipper would delay every page of the rule |
| Keep the late alert as its series' `firing` | A series has one `breached`, and every merge takes a firing alert to hold up to the newest window. Each of those would need a case. An older node would date its end wrongly |
| **Keep it among the ended alerts, with its end held** | Chosen. The evaluation and the merges go on seeing true dates, and only delivery and the API ask whether it `fires`. An older node sends the end at once, as it would have |

One join serves three cases. A held alert that reaches a later one becomes its start, whether that later one was raised by a shipper that caught up, by a second look at the newest window, or from a backlog. The last is WI10: the earlier part has no receipts, so the start is sent again.

- **Wrong guess: only replays raise late alerts.** If the lag is shorter than the period, the newest window crosses the limit at its second evaluation, and the next one's first evaluation ends the alert. That flaps in each period, so such an end is held too.
- **Wrong guess: a group has one held end.** After a takeover, the catch-up raises and ends a second alert before the windows between are replayed. That split one incident into three alerts.
- **Wrong guess: the holder of an end can sign it.** Two owners then released ends that looked the same, and the second was taken for sent. Two of the simulation's 190 runs ended with `firing` as the last word. Whoever releases an end now signs it, and a merge releases an end that the other copy has sent.

A shipper that pauses for longer than the hold gets its alert resolved. So that it cannot then stay silent, a replay is cut at each end that was sent, and the rest is a new alert once it reaches a window wholly after that end.

## Silence after an outage

A dead service looks like one that has yet to retry, so no rule can be both prompt and right. The wait is as long as the outage, up to 30 s, and applies only to a window that would begin an alert by `below` or `no_data`. Deferring the window would not do, since a replay knows no silent groups.

A restart of all nodes is an outage in which no search fails, so a window that was due before its node started counts too. A takeover by a node that was running does not. Searches that fail now and then do not renew the wait, or they could put a page off for ever without a failure being raised. The rule's failure ends with the first healthy window, so it does not cover the wait.

## Failures that only one disk has

| option | why, or why not |
|---|---|
| A node without the bucket stays quiet | It cannot know that a peer has taken over, so a page could be lost |
| A peer merges the state at once | It would end the failure while the node is still sending its start, and the start could come last |
| **A peer keeps the state, and merges it once no node holds it** | Chosen. In an outage of the whole bucket, nothing is merged and nothing is repeated |

## The simulations

`so_they_do_while_lines_steadily_come_late` adds lagging incidents to the faults of the first simulation. All runs without edits of the query now also demand that no firing goes on for a window after its last end that was heard. `field_simulation` redraws every field of two rules between outages of writes. Its first run failed 42 of 60 seeds, on a mistake in the new handling of regrouped rules.

The first 400 seeds with steady lateness found these:

| seed | cause | now |
|---|---|---|
| 7 | A merge of two equal copies dropped the later of two held ends | It takes the later |
| 43 | A replay that stopped at a known firing was raised anew with that stop as its end | One that leads to a later alert stays silent |
| 301 | A rival's early end passed for the true one, which was then never sent. Seed 2224 of the first simulation has it too | A later end is sent |
| 309 | An owner sent a start after its rival had sent the end of the same ended alert | The merge has the end sent again |
| 326 | A webhook heard a start that a merge replaced before Alertmanager got it. Alertmanager had the same labels firing | Left: the check is stricter than the promise |
