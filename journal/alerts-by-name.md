# Alerts after thirty bugs: state by name, receipts, and late records

[alerts.md](alerts.md) has the first design. Independent testing found about thirty ways in which it missed an alert, or ended or raised one falsely. They had four causes.

| cause | now |
|---|---|
| A hash of the search named a rule's state, so an edit left it behind | The rule's name picks one of a tenant's sixteen shards |
| Whoever took itself for the owner overwrote the state | Writes are conditional, and the loser merges |
| Queues of changes, for the receivers that the owner happened to have | Each alert has a receipt for each receiver |
| A window was judged once, or skipped in one of four places | A set of unjudged windows, and one place that gives any up |

## Storage and searches are apart

The plan was to run a shared search once for each shard, which is sixteen times. But a slow rule must not hold up its shard anyway, so runners are tasks of their own, and a runner's rules may lie in any of the node's shards.
A shared search ran once on each node, [at first](bugs/fixed/N-a-shared-search-runs-on-each-node.md). That also made level 1 cheap: it is the same code with another function from a rule to its object (`stored::Layout`), and the old fields written beside the new.

Turned down: one object for each rule ($65 a month for 3,000, and as many GETs for one look at the states); one for each tenant (one node would judge all its rules); handing a state from one search's object to the next at an edit (a protocol between two nodes, for every edit).

## Still no lease

Alerts must go out while the bucket and the leader are down, so two nodes can own one shard. The condition on the write only tells them so. What matters is the merge: the copy that is further on wins, what the other alone raised is ended, and what it alone ended is sent again.
The same merge takes in the standby's copy, the copy on a node's disk, and the objects of level 1.

A folder has no conditional update. There the writer compares and then writes, and whoever loses that short race finds out at its next listing. The migration does not look again, so in a folder a state could be lost if its shard were written in the same instant.

Revision numbers cannot tell a node that a rule is deleted, or that a restore has taken it back. So a listing of the rules may overrule a state only if it began after that state was read.

## Late records

A second cursor some minutes behind would double every rule's searches and still miss longer delays. The catalog's replica already knows each commit's times, so a node notes the windows that gained rows, without a request.
Each of those is searched once more. Only if something there has not fired are the windows around it replayed, for the sake of `for`. Histories are too short to say what has fired, so each rule keeps 32 bytes for each past firing.

A steady trickle of late rows, such as long spans, has the newest windows searched again every 5 s at most. A pass is followed by a pause of three times its length, up to 30 s. This has not been timed under load.

## What the simulation found

`tests::simulation` runs three real schedulers on a paused clock, through edits, late records, kills, cuts, outages, a full bucket, timeouts, lost replies and the upgrade. Its first run of 300 seeds failed 34. The wrong guesses:

- **"An edit says nothing about the past."** So windows before an edit were not judged again. But people edit rules during the very incident that makes records late. They are now judged by the new form.
- **"An end that both copies know of is delivered."** A rival may send the start again after the other's end, and a lost reply leaves no receipt to show it. Each owner's end is now an event of its own, taken over once.
- **Ending a rival's alert "now".** That recorded a firing for windows not yet judged, which hid real ones.
- **Waiting only for a rule's own old object at the upgrade.** An edit just then changes which that is.
- **Joining a late firing to any that touches it.** After put-off windows an alert's end is later than its cause's.
- A failure raised before a shard's writer first ran never reached the disk.

The model was loosened once: an alert that goes on firing while its rule fails may span two of the model's.

## Comparing every time and value

That model passed with TG1 and TG2, since it compared no end and no value. Each seed now runs twice, the second time with paused nodes, and every notification is checked:

| of | it demands |
|---|---|
| a start | It lies in one of the model's firings, and its value is a count that its own window has had |
| an end | Its window was healthy at some time. Each window before it fires in the model, or was put off by a timeout |
| Alertmanager | It is told of each start that the webhook heard, and then holds it |

On e4404e80 all 120 runs failed: 108 first for a value, and 12 for an early end. Now 599 of 600 runs pass (seeds 0 to 299).
In the other, seed 67, a node told the webhook of a start and not Alertmanager, which got the same firing with the next window's start. [That and what further seeds showed](bugs/N-merges-of-alert-states-go-wrong.md) was fixed later.

## What is left

- A node that tells a webhook something which neither the bucket, a peer nor its own disk takes, and then dies, leaves that as the last word. Nobody can know of it. Sending an end for every rule after each crash was turned down as noise.
- An owner that alone cannot reach the receivers keeps its shards.

## Beside the last release

Tried once on S3's stand-in and once in a folder, with two query nodes of release 0.2: one replaced, put back, all replaced, and `stratum upgrade`. Six rules fired for a dead service throughout, and six for a burst at each step.
Nothing was missed or ended falsely. A few notifications came twice, after restarts and at the upgrade.
