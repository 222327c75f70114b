# What a killed owner of alert rules takes with it

A killed owner lost two things that the next one needs: the results of its last 20 windows, and the receipts of what it had just sent. [A second reading of the changed tests](testing-redesigns.md#the-changed-tests-read-a-second-time) showed that three tests had been loosened around them.

## TQ8's rest: lost results

A result that changed nothing was written only after 20 periods. The next owner took those windows for missed, and an edit made them page.

| option | why, or why not |
|---|---|
| An edit closes every window that was due before it | It loses the alerts of windows that really were missed |
| A missed window is evaluated by the revision of its own time | It costs no PUT, and makes the result independent of any kill. But an earlier search needs a runner of its own, may quote a purged value, and may be the very one that timed out. An edit in an outage would not apply to that outage. Not built |
| One small object for each node, with its rules' progress | Up to a sixteenth of the PUTs, for a second kind of state to merge, back up and clean up. Not built |
| **Write each result, like any other change** | Chosen |

[The first design](alerts.md) turned that down at $1,300 a month, when each search had an object. A tenant now has at most 16, and each is written at most once a second.

| a tenant's PUTs a month on S3, with all 16 shards in use (computed) | before | now |
|---|--:|--:|
| rules every minute | $0.70 | $3.50 |
| every 30 s | $0.70 | $7 |
| every second, or searches that end all through the period | $10 | $210 |

The change deleted three special cases that each made up for the lazy write: its timer, the faster writes after a rival had been seen, and the write at each purge. A result now also changes the stamp, so the node's disk and the next node in line have it when the bucket refuses writes. A kill no longer raises a false `StratumRuleFailed` for windows whose rows have expired since they were evaluated, which one test had expected.

No order of a search and a write is atomic, so a result that is lost before its write is a missed window. The manual has the two histories, and `a_window_whose_result_nothing_has_kept_counts_as_missed` shows that they leave the same bytes.

## KN126: a lost receipt

An owner that is killed just before it sends a start leaves the same state as one that is killed just after. In the first history Alertmanager gets the alert late, and must hold it for six minutes. In the second it should resolve at once.

**Wrong guess: "no node can tell that from a late one".** The bucket cannot, but Alertmanager can.

| option | why, or why not |
|---|---|
| Take a written start for sent | A kill before the request then loses the page of a brief alert |
| Hold every late alert only for its true length | The same, in every outage |
| **Ask Alertmanager** | Chosen. Its list has each alert's `startsAt`, and in `updatedAt` when it last got it. That is the lost receipt |

An owner asks only about alerts that it did not raise and that have no receipt, with one GET for a shard. A healthy cluster never asks. Without an answer the alert counts as late, which delays an end and loses no page.

## A wait that an overload interrupts

The restored edits found a loss at once, in seed 124. A group was waiting for `for` when searches began to time out, so the later windows were deferred. An edit then closed the windows of the wait. [A replay read no closed window](alerts-close-the-past.md#the-model), so the deferred ones were too few to fire, and nothing said so. People edit a rule in just that situation, to make it cheaper.

A replay now reads the closed windows within `for` before a deferred one, and begins no alert in them. Late rows still reopen nothing. Keeping each group's wait in the state would save those searches, for a stored field that every merge must handle.

## The tests

| test | now |
|---|---|
| `a_rule_fires_for_the_sick_service_alone_and_resolves_while_nodes_die` | The wait is gone. It timed out in 4 of 4 runs without the fix, and passed 3 of 3 with it, in 14 to 20 s (measured) |
| The simulation's edits | Each seed runs a second time, with edits of every rule's query. A firing is demanded there if its lines were on time, since an edit closes the past. The first run still demands all |
| The model of edits: kills | A kill excuses a result only if that is under 2 s old *and* its window is within the 220 s that the first model allowed. Seeds 53 and 677 failed that without the fix |
| The model of edits: two owners | **Not as strict as at first.** The first check still fails seeds 1535 and 1837. In both, the rule was edited before either owner had evaluated a missed window. One owner had not listed the edit yet, and was 60 to 250 ms ahead. The other paged by the rule as it was then, which is what the manual promises, and it cannot see an unwritten result. Just that case is excused: another node, within a second, by a revision that was saved before the first answer |
| The simulation's earlier start | **Not as strict as at first.** The first check still fails seeds 1348 and 1995, where a merge drops the later of an alert's two starts before Alertmanager has it. A real Alertmanager lists the same start whether it gets only the earlier, or both in either order (measured). Storing the dropped start in order to send it would serve only the test. The excuse is narrower now: the labels must be equal, and the later start must never have had an end of its own |

## What the next owner cannot tell

A result counts once it is written. These two histories leave the same bucket:

1. The owner is killed before it evaluates a window. That window is missed, and must page if it meets the condition.
2. The owner finds the window healthy, and is killed before it has written that.

Both are read as the first, so an edit before the takeover applies to the window. That covers a killed node's last second. If the bucket refuses writes, it covers the 10 s since the next node in line took its copy, or all that time if a lone node loses `--cache-dir`. Likewise, a node that takes a rule over cannot see a result that the last owner is about to write, so an edit that only the new owner has seen can apply to that window.
