# Checks from outside

**Problem.** Say whether real processes keep the documents' promises while they fail under load, by someone who has not read the server's code.

## The recorder
It was written from the documents alone, and is neither in this repository nor the project's own [checker](checker.md). Six nodes, each its own process, run on a stand-in for S3 with a cloud's delays.
Two tenants write, retry and query while faults strike, first alone and then overlapping. Then every node restarts with an empty cache, and everything is counted.

Every request and reply is recorded. After an answer, a *census* counts each batch of records in the same snapshot, on another node. A judge holds the censuses to the acknowledgements, the other answers to the censuses,
and statuses and times to the documented limits. A run is *vacuous* if something that it should exercise never happened. A seed fixes the faults, not the timing.

The *usual faults* kill, pause and cut off nodes; make the bucket slow, full, silent or wrong; move clocks; lose or damage objects and the catalog; and overload the cluster. These were added, after the known bugs:

- **Faults:** a node on a copy of the store; uploads damaged on their way; the catalog's compactor stalled for four minutes; a burst of 14 million logs; lost ids of records; and the catalog lost after a change of retention,
  with its checkpoints or the inputs of merges, or with old checkpoints put back.
- **Hostile clients:** a flood of connections without a key, exports that never end, tiny exports that unpack to huge ones, and costly searches and SQL. Another tenant must be served meanwhile.
- **Large records:** long span names, many keys, large lines.
- **Requests:** exports to the wrong route, different events with equal bytes, retries that were changed or cut differently, SQL on times and on grouped subqueries, spans far apart in one trace, and answers that must say that they are stale.

## Every run
All ran on one shared machine of 32 cores, at a load average of 5 to 175. None was repeated. The added faults ran at 6,000 records a second or fewer.

**Two known doublings showed in every run,** and the table leaves them out: a retried block of logs without an identity, and a single log that two differently cut blocks share. A server cannot tell either from a new, equal event, so it keeps both.
"Nothing else" means that every other promise that was judged held.

| commit | seed | faults | records acknowledged | what broke |
| --- | --- | --- | --: | --- |
| e3ae1b8 | 20270 | 16 usual kinds; unchanged recorder | 1,254,232 | Equal events of one nanosecond were acknowledged and dropped |
| e3ae1b8 | 20271 | 3 usual kinds, the burst; added requests | 713,544 | Misrouted and equal records were lost, retries doubled, SQL and searches wrong, stale answers unflagged |
| e3ae1b8 | 20272 | 3 losses of the catalog | 579,906 | An old retention came back and records vanished; a lost file stayed listed, so queries failed for good. Also vacuous: one tenant's last census failed |
| e3ae1b8 | 20273 | node on a copy, damaged uploads, hostile clients | 2,000,232 | The copy's node joined the original; damaged files were committed; a tenant was locked out; writes had no reply in 20 s. Stopped before the last count |
| e3ae1b8 | 20274 | stalled compactor, large records | 2,051,307 | An unreadable rollup failed counts; retries were doubled, and one histogram was too high; two writes had no reply in 20 s. Stopped before the last count |
| e3ae1b8 | 20275 | heavier hostile searches and SQL | 294,826 | Stopped early, and shows nothing: its other violations date from the stop |
| 099d924 | 31000 | 16 usual kinds; added requests | 921,139 | **A tail outlived its timeout** (finding 1) |
| 099d924 | 31001 | 4 losses of the catalog | 960,490 | Nothing else |
| 099d924 | 31002 | node on a copy, damaged uploads, the burst, kills | 323,698 | Nothing else, but vacuous: no query used a summary |
| 099d924 | 31003 | stalled compactor, large records | 1,969,588 | **A write had no reply in 20 s** (finding 2) |
| 099d924 | 31004 | hostile clients | 781,345 | Failed on one count of rejected records, by the judge's mistake (below). Nothing else when the same record was judged again |
| 099d924 | 31005 | 4 losses of the catalog, two with both copies of the checkpoints lost or old; 3 usual kinds | 497,134 | Nothing else, but vacuous: nothing was deleted, no summary merged, no index hit |
| 099d924 | 31006 | those two losses on an older store; 2 usual kinds | 1,201,369 | Nothing else |
| 099d924 | 31007 | 18 other usual kinds; added requests | 1,299,814 | Nothing else |
| 099d924 | 31008 | 21 objects of ids spoilt | 560,344 | Nothing else |
| 85d7cb6 | 42100 | the default set: 38 usual kinds, 52 strikes, 25,000 records a second; unchanged recorder | 15,504,932 | Nothing else |
| 85d7cb6 | 42000 | 16 usual kinds; added requests | 854,009 | Nothing else |
| 85d7cb6 | 42001 | 4 losses of the catalog | 1,396,901 | Nothing else |
| 85d7cb6 | 42002 | node on a copy, damaged uploads, the burst, kills | 456,803 | Nothing else, but vacuous: no query used a summary, and none gave a line of progress |
| 85d7cb6 | 42003 | stalled compactor, large records | 1,794,951 | Nothing else |
| 85d7cb6 | 42004 | hostile clients | 954,789 | Nothing else |

The build called 099d924 had one more change, to the command line.

## The two findings on 099d924
Neither lost a record or gave a wrong answer.

1. **A tail that was passed to a peer ignored its timeout.** In a small reproduction, with that peer paused, a tail with a timeout of 2 s and a wait of 0.5 s ended after 24 s. [The fix](bugs/P01-passed-on-query-outlives-its-deadline.md).
   On 85d7cb6 the same reproduction, run once, gave a 504 after 2.5 s. No run on it had a query outlive its timeout.
2. **A write had no reply in 20 s** behind a leader that answered but could not commit, and 44 more were refused only after 12 to 20 s. [The fix](bugs/P05-writes-wait-for-a-leader.md).
   It did not recur on 85d7cb6: in seed 42003 the leader was stuck in the same way, and the slowest reply was a 503 after 17.4 s.
   One flaw remains: 39 refusals in that run blamed the bucket's quota, though the fault fails only reads by the catalog's compactor.

## A correction to the judge
In seed 31004 a block of six logs was sent twice. Its times were too coarse to prove a retry, so the second reply rightly counted all six as rejected for equalling stored records. The judge allowed five: never the log
that the block shares with another. It now allows that log too, only if the very request was sent before and the whole block's times prove no retry.

A second engineer checked the change, and found it right and otherwise as strict. Of the 44,602 acknowledgements on 099d924 it alters the allowance for that one, by one record, and every record must still be stored.
The corrected judge found all 23 violations that were planted in a record to test it. Old and new share a leniency: they bound the count of rejected records from above, and judge a block's times part by part, so they
would accept a rejection where a plain 200 is due.

## The bugs' own cases
Each of 99 scripts from an outside review shows one bug on e3ae1b8. On a398b6d 97 held, and two did not start for want of a program. On 85d7cb6 all 99 held, unchanged, in one run.

The project's own checker was run on 85d7cb6 for overload alone, and [failed on all five seeds](bugs/N-acks-fall-under-overload.md).

## What the runs do not show
- Scale or age: they last minutes, with lifetimes cut to seconds, and the bucket is a stand-in. One run of a seed can miss a race.
- On e3ae1b8 the added faults did not bring out five known bugs: the store wedged by a stalled compactor, the unreadable merged page, memory under large lines, query threads held by hostile patterns,
  and doubles after a recovery without checkpoints. A pass here says little about those.
- On 099d924 the node on a copy refused to start because the copy was uneven, and the recovery after a change of retention had no checkpoint, so neither met its bug. Whether they did on 85d7cb6 was not established.
  `recover --keep-all` was never run. In seed 42100 no query failed on a damaged data file, so that error was not judged.
- That the bucket ends up with no leftover files was judged after the fixes only in seeds 31000, 42000 and 42100.
- The web UI, loading files with `stratum ingest`, a real Collector and most of SQL were not exercised. Nor was a store written by an older build.
