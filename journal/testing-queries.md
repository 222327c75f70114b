# An independent test of the new query paths

**The promise:** an answer is exact for one snapshot. Unless it says that it is stale, it has all that was acknowledged before it was asked.
Two scripts held 525f8532 to that, once each, on a busy machine. **Neither found a wrong answer.** They are not in the repository.

## Answers under faults

[The earlier judge](id-window-attack.md#answers) ran for 300 s on four nodes with `--window-above 0`, two of them with `--fan-out-above 0`. Writers sent 621,116 fresh, late and early records. It was extended by:

- about 70 regexes and substrings, mostly in a named service, over bodies whose rare variants have colour codes, the Kelvin sign, Greek and German cases, other scripts' digits, line breaks, units and ids;
- bursts of 14 equal rounded searches at one or two nodes;
- series of searches whose exact bounds differ within the same ten seconds.

There were 16 faults: four kills (one lost its cache), three SIGTERMs, one pause, and eight cuts from peers or the bucket.

| | |
|---|--:|
| answers judged, all right | 15,610 |
| of those, with one of the new patterns (and some matching row) | 6,324 (4,073) |
| in rounded bursts; in exact series | 2,777; 665 |
| not judged, since the SQL at their snapshot failed | 5 |
| logged queries with files in the window | 13,628 |
| with segments summed on peers | 927 |
| with row groups from the cache | 1,066 |
| searches that shared a run; that a home answered (both since each node's last start) | 597; 621 |

## Ids in a large index

2.2M logs with 35M ids, in a growing list of services, went to a folder whose compactor had 192 MiB, so that its index would be cut small. Over 342 s, two query nodes were killed 8 times and paused 13 times.
All 8,677 answers were right: for one id, three ids, an absent id, and an id that every request had.

**Not confirmed:** that these were probes without footers. Those need more than 16 parts. The folder had 256 index objects of about one size after a minute, which suggests it, but no counter was read.

## Not tried

Segments of 1 MiB: small ones were sent to their homes by the flag. The window's default threshold, and a window short of memory. Shared runs between keys with different rights. Purges during queries.
No counter was read for files that stood in for merged ones, or for regexes that templates decided.

## Changed tests

The changes since 1f0f46c9 to `query`'s tests of edges, fan-out, peers, random queries, summaries and the window, and to `api`'s of bounds, reruns and search, were read. None is weaker. Those of `summary` and `format` were not read.
