# Repeated ends, templates, and notifications that fail

## VA12: Alertmanager forgets an end

Alertmanager keeps no alerts on disk. If it restarts between an alert's end and the next flush of its group, the pager never hears of the end. Its API asks clients to repeat ends for five minutes, and we sent each once.

| where to keep the ends | why, or why not |
|---|---|
| In the delivery's task | It is the least code. But a machine that reboots restarts Stratum and Alertmanager together, and the memory would be in no budget |
| In the rule's history | That has 50 alerts, and a budget of about 700 for a shard at 1 GiB. A rule may end 5,000 at once |
| **Among the finished alerts, with `repeat_until` in the receipt** | Chosen. It survives a takeover, and a purge reaches it. A node of 0.3 ignores the field, and just stops repeating |

The repeats ride on the renewals, every 30 s. They stop once one has been *confirmed* five minutes after the first, so an Alertmanager that is down for an hour still gets one.

An end names no alert, only labels, so a repeat could end a later alert of the group. It is left out while one is live, while a window is due, and once a backlog has sent another. At first it waited only for a rule that was 2 s behind, as a first end does. Seed 2594 then had one owner repeat an end just after another's new start. The repeats count as backlog, and are dropped before anything spills, so they keep no new alert out.

They cost a write of the shard every 30 s for five minutes after an end, as a firing alert always did.

## A late alert was held for too short a time

An alert that was over when Alertmanager got it was held there for a minute. That passes `group_wait` for a new group, but a group that has paged before is next sent after `group_interval`, five minutes by default. It is now held for six, like a long one, and one constant is gone. The cost is that its page resolves five minutes later.

That showed an older fault. A new owner took every end that it found for that of a late alert, which had cost a minute and now cost six. We found it because the end-to-end test that kills all nodes timed out. An alert now counts as late only if its start was confirmed about when its end was due, or later. That was not the test's case, though. It killed the nodes before the receipt was written, so the start was sent again just as the alert ended, and no node can tell that from a late one. The test now waits for a renewal before it ends the alert. (A node can tell, by asking: see [alerts-after-a-kill.md](alerts-after-a-kill.md), which took the wait out.)

## VB4: templates

People bring descriptions from Prometheus, and `{{ $labels.service }}` reached the pager as it was. A template engine for Go's language was turned down: its functions, such as `humanize` and `query`, are Prometheus's own, and each that differed would be a quiet wrong answer. So three forms are filled in, and a new rule with any other is refused at its place. So is a label that the rule's alerts can never have, which Prometheus would leave empty.

The state keeps the template, and the notification fills it in. So a renewal has the current value, and a purge finds a group's value only in the labels, where it redacts it. A value is never scanned for templates again.

A stored rule is read without that check (`parse_stored`). Otherwise an upgrade would have turned each rule with `humanize` into a failure that pages for nothing else.

## Backlogs

- A damaged backlog was deleted with a warning in the log. It now raises `StratumRuleFailed`, and is deleted a minute later. Raising that for each rule of the shard was turned down: nobody knows whose alerts it had, and 3,000 rules would give 190 failures. It has the `rule` `alerts/backlog`.
- [TW12](bugs/fixed/TW12-a-backups-snapshot-holds-every-backlog.md): backlogs are left out of backups. Copying them as objects of their own would need a kind of object that a purge rewrites and a delivery deletes. They are finished alerts that one receiver has refused for long, and the rules' histories are in the backup. The second listing, which caught alerts on their way into a backlog, is gone too.

## Nothing noticed a node that reaches no receiver

Its `StratumRuleFailed` takes the same path. `StratumNotificationsFailing` in `deploy/alerts.yaml` fires after five minutes of failed deliveries. Handing its rules to another node was turned down: if the receiver is at fault, the rules would go round the nodes for ever.
