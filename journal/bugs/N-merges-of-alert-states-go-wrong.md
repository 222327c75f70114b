# N: Some merges of two copies of a rule's state miss an alert, end one falsely or leave one open

- **State:** fixed, but for the date of an end that nobody can have evaluated, which the manual states
- **Test:** `tests::merges`, and `tests::simulation::receivers_hear_what_a_plain_model_has`
- **Caused by a fix:** 3aeed32a, the new state of alerts, and eb217962, its provisional states

## How it showed
Seed 67 of the simulation failed, outside those that CI runs. About one in a hundred of the further seeds did too. Each needs several faults at once.

| seeds | it showed | cause | fix |
|---|---|---|---|
| 67, 463 | Alertmanager got a later start than the webhook | Of two owners' alerts for one firing, the merge kept that of the copy which was further on, though it had lacked late rows | The earlier start is kept, and is owed to Alertmanager |
| 425 | A webhook's last word stayed `firing` | A node that resumed sent a start after another's end. A merge replaced its receipt by an older one, so the end was not sent again | A receipt keeps the later time of the two |
| 438 | A failure stayed open after the upgrade | An owner wrote its old object between the migration's last read and its delete | At level 2 that owner also merges it into the shards |
| 989 | An end was dated too early | A window in which the other copy only waited for `for` counted as healthy | A state keeps its last 16 such times. A group that still waits takes the rival's alert over |
| 1578 | **A firing was missed** | A replay left its alert to the newest window, which a rival's later alert kept from being judged | That window is left to a later pass |
| 1649, 1907 | **A firing was missed** | A node that had never listed the bucket took a provisional state for whole, and that then overruled the stored one | Without a listing, a state stays provisional |
| 2224, 2872 | **An alert that held was ended** | A provisional state that had just been begun counted as further on than an older one | The one that was begun first goes on |
| 3156 | **An alert that held was ended** | A copy that had put off all its windows since counted as having found the group healthy | It takes the rival's alert over |
| 1364, 1825, 2474 | **Alertmanager lost a brief alert** | A node that was cut off, or had just read its disk, sent an old end after another's new start. Alertmanager knows an alert by its labels alone | A node that is behind with a rule tells Alertmanager of no end until it has caught up, and so knows what fires. `tests::delivery::a_cut_off_nodes_old_end_hides_no_brief_alert_from_alertmanager` was an expected failure |
| 1919 | A late alert's end was dated too early | An overload began during its replay, and the first window that timed out passed for its end | If the window before it times out too, the replay is left to a later pass (`tests::windows::an_overload_does_not_end_a_late_alert_that_is_being_replayed`) |

## What is left
None of these misses a firing or has a wrong last word.

| seeds | it shows |
|---|---|
| 2967 | An end is dated too late, which is the cost of [TO3](fixed/TO3-a-state-that-is-readable-again-repeats-alerts.md)'s fix. Letting that alert find its own end would send its start again |
| 1924 | A node told the webhook of a start, and died before it reached Alertmanager. The next owner had more rows, and told both of the same firing with an earlier start. No node can tell two receivers at once, and Alertmanager would show the earlier start anyway. The check was left as it is. The seed passes now, but only since its timing has changed |

A late alert still ends at a window that cannot be read at all.

## Cost
At the upgrade, an owner of an old object may write the shards once more. While a rule cannot be judged, an alert of it that was already over can last up to ten minutes longer in Alertmanager.

## Checks
Each seed was seen to fail. A change of timing deals a seed other faults, so a seed that passes now need not reach its fix.
With all of these fixes, seeds 0 to 399, 540 to 1619 and 2040 to 3499 ran with and without pauses. Only 2967 failed.

## Outcome
[Further seeds](../alerts-close-the-past.md#the-seeds) showed a missed firing and an early end, which are fixed. Most cases of the table now have a test that depends on no timing, and so has that of seed 2967.
