# N: A registrar that answers just in time is never replaced

- **State:** fixed
- **Test:** `simulation::registrars::a_registrar_that_answers_just_in_time_is_replaced`, which failed before as a `known_issue_`

Independent testing delayed the calls to one registrar by 2.2 s, and it was not replaced within 50 s. The simulation shows the same. Nothing is lost or refused there, but every write waits for each of its calls to that node.

The leader replaces a registrar whose polls stop for 2 s, or [whose calls time out](ID3-a-narrow-link-to-one-registrar.md) after 3.5 s. Here the polls go the other way and are quick, and no call times out.
A lower timeout would also replace registrars that only wait for the bucket, and each change holds up all writes.

## Fix
While shards are spread, the leader pings their nodes and two others once a second. A node whose ping takes twice the middle one and 250 ms more, five times in a row, loses its shards, with the penalty that a timeout brings.

## Limits
A link that is slow only from the ingesters, or only narrow, has quick pings. If most of the nodes that are pinged are slow, none is replaced.
