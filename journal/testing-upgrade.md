# An independent test of the upgrade

It ran the binaries of 9246220c and of this release side by side, on folders and on a stand-in for S3. Three senders sent each request until it had two acks, from any nodes.
Their logs had bytes, no level, JSON and `key=value` bodies, lists, maps, equal times, and services that only Kubernetes named; there were spans too. Each record had a number, and all were compared after each step.
The load was light, and most cases ran once.

## Found

| | |
|---|---|
| [Pages across releases repeat and skip rows](bugs/N-pages-across-releases-repeat-rows.md) | fixed |
| [The old `recover` forgets the retries of parsed rows](bugs/N-an-old-recover-misreads-parsed-rows.md) | open |
| The old release refuses a backup of level 0 until a new node has opened it | now in docs/upgrading.md |
| The old `recover` takes a store of level 1 that has lost `catalog/` and `cluster/`, and leaves it at level 0. All records were there once | now in docs/upgrading.md |
| After over 1,000 rows of one time, either release refuses the other's cursor with a 400 | now in docs/upgrading.md |

## Held

| case | result |
|---|---|
| Old, mixed with three kills of the leader, new, all killed, old, new, raised; a part of the requests sent again after the rollback and the raise | 19,800 records, each once. The old release merged and verified what the new one wrote |
| 300,000 logs merged and summarised by the new release, then merged with 300,000 more by the old | Both verify. Counts of lists' members, levels and words are right through the new one afterwards |
| Logs without an identity, whose commits are in `data/commits/`, then the old release with and without its `recover` | Each once |
| SQL with forced fan-out and shuffles, new functions, counts, tables and Jaeger, in a mixed cluster | A new node answers as it does alone. An old one refuses what it does not know |
| `stratum upgrade` killed seven times in its first half second; and with both new nodes, once the format was 5 | Run again, it succeeds |
| An old leader, ingester, query node and compactor paused across the raise, then two takeovers | No write of theirs was taken. One answer, marked stale. Takeovers took about 2 s. The old query node's first request had no answer in 10 s, and its next got a 503 |
| A backup of a running old store; recoveries at level 0 without `catalog/`, `cluster/` and `commits/`; then the old release | Each record once, and `verify` passes |
| `--retention` and `--grace` unchanged, or spelled otherwise, after `stratum retention`, a restore and each recovery | The node starts. Other values are refused |
| `stratum retention` with `1m`, `1 m` and `1d1m` in a script | Exit 2 |

Not tried: stores of format 3, keys and TLS in a mixed cluster, the old `stratum ingest`, and Flight SQL.

## The changed tests

- **`ids_never_change`** has a new constant because the legacy id left the hash. It was not worked out again on the old source. But every retry across the releases, in both directions, was known: by key, uid, span and times.
- **Retries of format 3, and the salvage that now keeps 200 rows,** follow from deleting legacy ids. The answers from format 3's sample are still checked, and the regrouped retry moved to format 4's.
  A `known_issue_` test of a doubled upload went with them, since its case is now that of the 200 rows.
- **The three tests with ignored flags** are as strict. The node that joins without `cluster/` no longer has a flag of its own, which would now stop it.
- **`cursors-from-before-the-upgrade-are-called-no-cursors`** ends by design for e3ae1b8, whose binary was not at hand. It holds from 9246220c.
- The fallbacks for older nodes in `search.ts` and `Difference.tsx` are gone. Two remain in `cli/client.rs`: a day is assumed without `Stratum-Age-Max`, and `is_node` takes an ack without `Stratum-Ack`.
  9246220c sends both headers, so these now serve only a proxy that drops them.
