# U09: Results that the journal never explained

- **State:** partly fixed; what remains was not reproduced
- **Test:** `accidents::power_cut::what_was_acknowledged_had_been_synced`. The leads that were reproduced broke no promise of the server's, so they have none

## How it showed

The runs are in [lab-runs.md](../lab-runs.md).

| lead | where it stands |
|---|---|
| Twelve runs broke `DamageNamed` ([the checker](../checker.md)) | **Reproduced and explained.** On a machine without an idle core, the checker's count waits for one until its deadline, and gets a 504 before it reaches the file |
| A node reached 957 of 1,024 MiB after an overload ([faults](../faults.md)) | **Reproduced:** 951, and 994 with its SQL workers, during an overload on one core. That is within its limit, and just over the 91% at which [M02](fixed/M02-ordinary-queries-exhaust-the-node.md) stops all but the smallest queries. What held the memory was not measured |
| A node with room gains 1 MiB a minute ([level memory](../level-memory.md)) | Gone at 1 GiB: that node had 524 MiB after 20 minutes and 520 after 60. It has reached the size at which freed memory is swept. A larger node was not soaked |
| Six of 54,000 refusals in a silent bucket took over 10 s ([sick nodes](../sick-nodes.md)) | Not reproduced: in 13 silences on a busy machine, no write waited over 3.2 s. If a node's probes miss the silence, [P05](fixed/P05-writes-wait-for-a-leader.md) now bounds the wait |
| Seed 5043's left join got a 400 for its memory | Not reproduced in 776 faults of the mixed scenario and 120 of shuffles. [Two causes](../shuffles.md) of such refusals were cured. Which one it met is not known |
| A p99 of 50 s for one term on `wide` ([benchmarks](../benchmark-runs.md)) | Not tried again. It came in three runs of 65812d1, and in none since |

Three things that [U12](fixed/U12-zstd-bombs-and-forged-addresses.md) left out have now been tried:

- **A power cut under a folder loses nothing.** A preloaded library journals each `fsync` and deletion, and a store is rebuilt from only what had been synced at some moment.
  The test does so four times, and fails on e3ae1b8, which lacks the syncs of [U02](fixed/U02-directories-not-synced.md). A longer run had two nodes, four writers, slow syncs, 61 kills and 140 cuts.
  After each cut, all that had been acknowledged or read was there, retries were stored once, and `stratum verify` passed. One cut went unjudged, since its node's port was taken.
  A first run of 30 cuts failed seven, because the two nodes' lines were mixed in the journal; it passed once the library locked that file. A disk that lies about a sync is not modelled.
- **A disk that fills during a spill** fails the query, and nothing else. A distinct count, a sort, a join and a search's `stats` each had a real disk filled after 1, 20 and 70 MiB.
  Eleven got a 503 that names `--cache-dir`, and one the 400 for spilling too much. None left a byte behind, and the next query was answered.
- **Advisories.** Of the 622 crates in `Cargo.lock`, none has a vulnerability in RustSec's database of 21 August 2026. `bincode`, `paste` and `bitmaps` are unmaintained, and `bitmaps` has
  an unsound `try_from`, which its only users here, the `imbl` crates, do not call. The web UI's packages were not checked.

## Cause

See the table.

## Fix

Nothing in the server was changed.

## Cost

None.

## Tried again on 646a48f

Each ran once, on four cores of a machine with a load of 160 to 210.

| lead | `stratum-lab check` with | result |
|---|---|---|
| slow refusals | `--scenario sickness --kinds silent-bucket --faults 10 --seed 71042` | passed. In ten silences of 27 s, no write waited over 2.8 s |
| the left join, which had met a flood and a paused leader | `--seed 5043 --kinds overload,pause-leader --faults 12` | passed, with six of each. 2,130 answers were right. 1,437 queries failed, none with a status that the checker forbids |

The searches over 3,000 services were not tried again: on so busy a machine their times would say nothing.

## Still open

Three results of earlier builds have not come again, and so are not explained: rare refusals that took over 10 s in a silent bucket, a join that was refused for its memory, and searches of 50 s over 3,000 services.
None lost a record or gave a wrong answer. No test can show them. A test that is expected to fail must fail every time, and these have no known trigger: the faults under which the first two came were dealt again, and passed. The third is a time on a benchmark, which no test asserts.
