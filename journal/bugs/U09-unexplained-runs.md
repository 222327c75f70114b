# U09: Results that the journal never explained

- **State:** open
- **Test:** none: no lead has been reproduced, so no test can show one

## How it showed

| lead | where it stands |
|---|---|
| Six of 54,000 refusals in a silent bucket took over 10 s ([sick nodes](../sick-nodes.md)) | Not reproduced. [P05](P05-writes-wait-for-a-leader.md) has since bounded a write's wait for a leader, which may have been the cause |
| Seed 5043's left join got a 400 for its memory ([the checker](../checker.md)) | Not reproduced. [Two causes](../shuffles.md) of such refusals were cured, and two runs of the seed then passed. Which one it met is not known |
| Twelve runs broke `DamageNamed` | Not reproduced. In each, 7 to 84% of queries were already timing out before the damage, which suggests overload. No later run in that journal broke it |
| A node reached 957 of 1,024 MiB ([faults](../faults.md)) | Not reproduced. It was within its limit. [M02](M02-ordinary-queries-exhaust-the-node.md) now stops the largest queries above 82% |
| A node with room gains 1 MiB a minute ([level memory](../level-memory.md)) | Not measured again. Its live heap was nearly level, and freed memory is swept near the limit |
| A p99 of 50 s for one term on `wide` ([benchmarks](../../docs/benchmarks.md)) | Not reproduced. It came in three runs of 65812d1, and in none since |

Three things that [U12](U12-zstd-bombs-and-forged-addresses.md) leaves out have not been tried either:

- A power cut under a folder. [U02](U02-directories-not-synced.md) added the syncs that were missing, but no test drops unsynced writes.
- A disk that fills during a spill. [U06](U06-spills-and-workers.md) limits a statement to half of the free space, but no real disk was filled.
- Advisories on the dependencies. No database of them has been consulted.

## Cause

Not known.

## Fix

Not attempted yet: the table comes from reading, and none of these runs was repeated. Each needs a long run on a quiet machine that keeps its logs.

## Cost

None.

## Still open

A few results were seen in earlier builds and never explained: rare refusals that took over 10 s in a silent bucket, a join that was refused for its memory, a slow rise in a node's memory, and searches of 50 s over 3,000 services. None lost a record or gave a wrong answer. A real power cut, a disk that fills during a spill and the dependencies' security advisories have not been examined.
