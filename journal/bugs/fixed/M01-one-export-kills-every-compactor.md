# M01: One accepted export kills every compactor

- **State:** fixed
- **Test:** `tests::poison` in `compact`, and `poison::`

## How it showed
Exports of 900,000 services, of 1 MB lines, of 3,600 days, of random words or of long templates took a compactor to several times `--memory`, and again after each restart.
Sixteen large resources did the same to the ingester's flush.

## Cause
A job's memory was estimated from its inputs' rows and stored bytes, which say little about what they decode to. Nothing checked the estimate, and nothing remembered a failure.

## Fix
**A bound that needs no estimate.** The allocator counts what each job holds (`crates/memory`). When the compactor's jobs together pass their limit, one that is beyond its
estimate is unwound at its next checkpoint. A process for each job would also stop code that has no checkpoint, but would copy every input and output through a pipe.

**Failures are remembered in the catalog.** A job that is stopped or fails leaves a setback in its inputs' entries, and later jobs with them have at most 32, 8, 4, 2 and then 1
input. A file that defeats a job alone is set aside, logged and counted, and queries scan it. A process that is killed can record nothing, so a compactor marks files
that are older than itself before it decodes them. A setback lapses after a week, and does not bind a compactor with half as much memory again.

**The known shapes fit.** An entry says what its largest row group decodes to. A summary's estimate counts its services, and one can end between row groups. A first merge takes a bounded number of days. Segments are merged only
up to a size of their decoded templates. A flush is metered too: a batch that outgrows three times its rows and 96 MiB is halved, and a lone request is refused with 413.

**The simulation again holds every job to the compactor's budget.** Files of a small compactor are so small that any two fit, and a summary's allowance shrinks to what is left.

Stores that e3ae1b8 filled with each of these exports settled within `--memory`, with exact counts. Its file of 641 MiB from the large resources is set aside on a node of 512 MiB ([the runs](../../memory-runs.md)).

## Cost
- Each allocation adds to a thread-local counter.
- Entries, footers and segments gain fields, which older releases skip.
- After a compactor starts, each job on older files makes one more commit.
- A file of random words is not summarized unless the compactor is large, so searches scan it.
- Compactors with a budget under 70 MiB make smaller files: 6 MiB at most up to 60 MiB.

## Review
A second engineer reran the four first cases, which held, and tried these:
- Nine more kinds of export, against a compactor of 384 MiB. It peaked at 338 MiB, and counts were right. Three kinds had objects set aside: a million distinct keys,
  span names of 900 kB, and 800,000 distinct span names in one request.
- Random words beside four people's large queries, on a node of 512 MiB. It peaked at 464 MiB.
- Eight kills in a row between a merge's upload and its swap, beside a tail, and then `recover`. No row was lost or repeated. By the code, five kills in a row during
  one file's summary set that sound file aside for a week, which costs only speed.
- Ordinary wide rows on nodes of 128 and 256 MiB. No data file was set aside, but two summaries of 2 kB lines of prose stayed unmerged, and
  [the smallest node passed its memory](../N-smallest-node-passes-its-memory.md).
- Requests of 60 MiB. Five ordinary shapes were stored. One with three million distinct keys was refused with 413, as was one of 800 resources with 8 kB of random text each.
  The refusal blamed resources alone, and now names keys too.

Four of the fix's parts were taken out, and a test failed for each. None failed when a summary's estimate stopped counting services.
The simulation's check of memory is as strict as it first was. Its bounds on the work of merging history, which 5a83761 widened, stay wide: the first case rewrites a row 2.48 times and
settles in 40 s, against 2.4 and 35 s before, and it still takes 40 s with that commit's changes to the policy undone.
