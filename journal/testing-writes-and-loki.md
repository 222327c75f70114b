# An independent test of writes, purges and Loki's routes

Someone who wrote none of the changes tried to lose, double or leak a record through timelines, hedged commits, the ids' lanes, joined stack traces and Loki's query API.
The server was a build of about 37c983ea with debug assertions, on four cores of a crowded machine, beside the real program of release 0.3. All figures are measured.

## What broke

**A purged Loki entry returns in a cut resend across `stratum upgrade`.** It has since been fixed, as the end of this section says.

Release 0.3 stored a push of eight entries, and two were purged. The push was then sent again.

| the resend | on a new store, or before `stratum upgrade` | after it |
|---|---|---|
| unchanged, reversed, or under its key | both stay purged | both stay purged |
| in two halves, or entry by entry | both stay purged, with a 400 | **both return, with a 204** |

Plain lines and JSON behave alike, at the default id window and at none. The six others are stored again by every cut resend, as stated for this route.

The cause is that the resend has `stratum.pushed_keys`, so it no longer equals its tombstone. The changelog said so, but the manual promised that a purge holds however a retry is cut.

The fix compares a push with tombstones both with and without the two attributes (`ingest::row_finder`). Marking them as added by the node was rejected: two lines that are parsed alike would then have been one record to a purge.
The cure is probably to leave the two pushed attributes out of `Tombstone::content_of` and of a row's fingerprint. That was not tried. It changes a stored hash of level 3, so it is cheapest before the release.

## What held

| what was tried | outcome |
|---|---|
| Six runs of three nodes with shrunk thresholds, of 65,000 to 217,000 logs by OTLP and Loki's route. Three in ten requests were followed by a retry, and the bucket failed or lost 0.8% of replies. Four runs killed the leader, and two replaced nodes of 0.3 in turn and upgraded | No count during or after the load was short or doubled. In five runs a node was seen to hedge commits |
| A purge in each, with resends while it ran, and then a search of every object, with its zstd frames unpacked | The value had been in data files, and in three runs in a summary and a timeline. Once the purge was erased it was in no object, nor in the next backup |
| A recovery without `catalog/` and a restore after the purge, each followed by resends, in four of those runs | The counts were exact, and nothing returned |
| A backup, a restore and a recovery of a store with a timeline | Each kept the timeline. A restored store counted edges from it exactly |
| A flipped byte in a timeline | `verify` names it and exits with 1, and `--repair` drops it. Its advice says that the file will be built again, which is untrue of a timeline |
| A file of stack traces that 0.3 stored as lines. It was purged, upgraded, grown, purged again, and loaded without state by both releases, also after a recovery without ids | No line was doubled or returned |
| 900,000 logs with uids at level 2: this release, back to 0.3, a recovery, 0.3 again, and the upgrade. A third was resent at each stage | The count was exact each time |
| 83 requests to Loki's seven routes by a key for some services, as Basic's password and with another tenant's `X-Scope-OrgID`, before and after a summary was made | Each answer equalled that of a tenant with only those services, and told no size |
| No key, a wrong one, one that only writes, another site's page, and writes for a forbidden service | All were refused |
| Values in LogQL queries | None was found in the audit trail or in a node's log |
| Values in a pushed line of JSON: a member, a nested one, and one of a repeated key | `*:value` finds each. A bare word does not, and the dry run counts each in `rows_elsewhere` |
| The 41 earlier reproductions of bugs in writes and removals | 39 held. One needs the local tier, which is gone, and one needs release 0.1 |

A file of 24 lines was stored again, with its purged lines, once it had grown and lost its state. Release 0.3 does the same, since such text is [not yet unique](../docs/cli.md).

## What this does not show

- Nothing outside a node shows that a segment lies in a lane, or that a flush has sentences. The loads were sized or shrunk to reach both, and neither was confirmed.
- Plans were seen to use a timeline in only one run, of one node. The six runs' exact counts may all have scanned. Two of them counted only the whole store, since the script asked the wrong route.
- No spans were sent, no node's disk was searched, and no purge was timed to meet a merge of timelines.

## A second reading of changed tests

These verdicts come from reading the changes.

| change | verdict |
|---|---|
| 341dc58d: the checker's inventory lists `timeline/` | Sound, and stricter. The status counts timelines' bytes, and the balance is still exact, so an orphan there now breaks it. But the checker still damages no timeline, and leaves them out of its comparison with `verify` and of its listing |
| 339ac181: the test of erasure overflows a cache to the disk | As strict. The secret must still be on a disk before the purge, and nowhere after it |
| The models of alerts' edits and of the follower's races | Stricter |
| The two tests of which revisions a purge erases | As exact, but of a narrower promise. `service:shop cus_123` now only lists a revision that has the id alone. The changelog says so |
| `widths.slt`: a refusal became an answer | Sound. It is the answer that the same shift of a map's value has |
| The tests of sign-outs, and the browser tests' cluster | Only signatures changed |
| `access::keys`: fewer of Loki's paths count as writers' | Needed, since the others now read |
| `access::services`: duties for Loki's routes | Sound. Each has a control with an unlimited key |
| `openapi.py` sends each example's media type | No check was loosened |
