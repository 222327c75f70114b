# KN52: A killed node may have made a change unrecorded

- **State:** partly fixed
- **Test:** `access::audit::a_change_is_recorded_though_its_node_is_killed_before_it_can_store_the_event`; open: `known_issue_a_killed_node_loses_its_last_events`

## How it showed
The manual admitted it. An event was made when its request ended, and stored through an ingester. A node that was killed before then left a purge or a new retention with no author.

## Fix
| option | |
|---|---|
| Store a second event as the request begins, as Kubernetes does | Every count of changes doubles, and it needs an ingester, whose absence is the likeliest reason for the gap |
| Put the author into the change itself | Each kind of change has its own stored form, and a refused one has none |
| **Write the event to the bucket first, and delete it once the true one is stored** | Chosen. A change still has one event |

The object is in `cluster/changes/`, already masked, with the status 503 that a stopping node gives to the requests that it cuts off. Its node rewrites it every 5 s. Each ingester lists that folder once a minute, and stores what then stays unchanged for 20 s, under its name as the idempotency key. It is one layer, inside every route, so a new route cannot escape it.

## Cost
One PUT and one DELETE for each change, and one listing a minute for each ingester with keys.

## What is left
A killed node still loses up to 5 s of the events of *queries*. Writing those ahead would put a PUT before every answer, and stop queries whenever the bucket refuses writes, which the manual rules out. A change goes ahead after 5 s for the same reason.

The test fails without the fix.

## Why a journal in `--cache-dir` was turned down
It was judged from the code, and not built.

- An event is masked by the writer, in a batch and off the query's path. To append it earlier either puts the unmasked query, with the secret that someone is about to purge, on a disk that no purge reaches, or adds masking and a write to every query.
- An event ends with its answer, and a streamed answer has left by then. So each query would need an entry as it begins, and another as it ends.
- The bucket would no longer be the only state. The journal helps only a process that restarts on the same disk, and not a pod that is rescheduled or a machine that is lost. Without an `fsync` for each query, it does not survive a power cut either. So the promise would stay as it is.

Whoever can kill a node to hide a query can also delete its `--cache-dir`.
