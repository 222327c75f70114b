# What the bug fixes cost

Commit ddcfe70 has the first fixes of [the bugs](bugs/) that were found at e3ae1b8. **They make writes dearer.** A live record takes 21% more CPU, the median ack is
about a fifth later, and the nodes send a quarter to a third more PUTs. `stratum ingest` takes 2.4 times as long. Queries on nodes with room to spare are about as fast as before.
No checked answer was wrong or stale. Commits after ddcfe70 were not timed in this way. On one shared core, the peak rate of 85d7cb6 is a third lower, and [its rate under overload](bugs/N-acks-fall-under-overload.md) two thirds.

## How it was measured

The two commits took turns, the older first, three runs each, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Both were built with
`cargo build --release --locked -p stratum -p stratum-lab`, and ddcfe70's `stratum-lab` drove both, with `--binary`. Each commit loaded its own stores.
A run is these four at once, each on cores of its own:

    taskset -c 0-9 stratum-lab bench --preset ingest --records 5M --span 1h --rate 250k --cores 6 \
        --duration 60s --settle-max 25s
    taskset -c 10-19 stratum-lab bench --benchmark dense --records 10.5M --span 15m --cores 6 \
        --duration 60s --timeout 30s --alone 0 --check-each 3 --settle-max 25s
    taskset -c 20-27 stratum-lab bench --benchmark wide --records 3M --span 20s --nodes 1 --memory 1GiB --cores 5 \
        --duration 60s --timeout 30s --alone 0 --check-each 2 --settle-max 25s
    taskset -c 28-31 stratum-lab acks --warm-up 15s --duration 60s

Before `acks`, those last four cores ran `stratum serve --memory 8GiB` on an empty folder, and `stratum ingest app.log` into it. The file has a million JSON lines, each
with a time, a level, a short message and a user.

## Results

A cell has the median, and the lowest and highest. A change is given only where the new median lies outside the old range. It is bold where the two ranges do not overlap either.
With three runs the ranges are narrow, so a change of a few percent says little. "History" is what was loaded and compacted before the timed minute.

| | e3ae1b8 | ddcfe70 | change |
|---|--:|--:|--:|
| **Ingest, 250,000 records/s** | | | |
| µs of CPU a live record, with compaction | 13.0 (12.7–13.1) | 15.8 (15.3–16.3) | **+21%** |
| ack p50, ms | 441 (439–444) | 515 (508–536) | **+17%** |
| ack p99, ms | 826 (805–874) | 902 (866–994) | +9% |
| PUTs | 2,231 (2,216–2,242) | 2,937 (2,900–3,001) | **+32%** |
| times written | 4.90 (4.90–4.97) | 5.45 (5.45–5.46) | **+11%** |
| largest node, MB | 1,518 (1,471–1,594) | 1,810 (1,686–2,217) | **+19%** |
| history: bytes a record | 63.7 (62.5–65.1) | 54.6 (54.6–54.7) | **−14%** |
| history: µs of CPU a record | 12.6 (12.6–14.0) | 13.5 (13.5–14.1) |  |
| **`dense`, 200 people, 25,000 records/s** | | | |
| one term: p50, ms | 139 (138–139) | 143 (142–144) | **+3%** |
| one term: p99, ms | 283 (283–292) | 311 (297–322) | **+10%** |
| one service: p50, ms | 137 (137–138) | 142 (141–145) | **+4%** |
| one service: p99, ms | 652 (645–678) | 648 (568–654) |  |
| rows: p50, ms | 249 (246–250) | 253 (244–254) | +2% |
| rows: p99, ms | 699 (695–745) | 729 (696–774) |  |
| needles: p50, ms | 165 (165–173) | 160 (157–162) | **−3%** |
| needles: p99, ms | 548 (540–612) | 584 (567–587) |  |
| scans: p50, ms | 303 (302–303) | 303 |  |
| scans: p99, ms | 311 (308–312) | 312 (310–315) |  |
| failed, of about 2,250 | 0 | 0 |  |
| ack p50, ms | 267 (265–274) | 318 (310–319) | **+19%** |
| ack p99, ms | 546 (545–588) | 636 (618–659) | **+16%** |
| PUTs | 1,765 (1,761–1,818) | 2,195 (2,192–2,217) | **+24%** |
| times written | 3.67 (3.65–3.68) | 3.85 (3.85–3.86) | **+5%** |
| nodes' cores in use | 3.24 (3.23–3.36) | 3.50 (3.33–3.54) | +8% |
| largest node, MB | 903 (821–949) | 1,214 (1,115–1,240) | **+34%** |
| history: bytes a record | 50.7 (50.6–50.7) | 50.7 (50.6–50.7) |  |
| history: µs of CPU a record | 9.3 (9.2–9.9) | 10.4 (10.3–10.8) | **+12%** |
| **`wide`, one node of 1 GiB, 200 people, 25,000 records/s** | | | |
| everyday queries asked | 1,169 (1,166–1,434) | 1,088 (1,053–1,128) | **−7%** |
| everyday queries failed | 4 (1–6) | 5 (3–5) |  |
| scans failed, of 51 to 74 | 1 (0–4) | 17 (4–17) | +16 scans |
| one term: p50, ms | 6,668 (1,740–7,621) | 7,139 (6,615–7,875) |  |
| one term: p99, ms | 21,639 (18,695–22,781) | 26,041 (24,573–26,123) | **+20%** |
| one service: p99, ms | 10,029 (9,777–11,720) | 12,763 (10,631–13,355) | +27% |
| needles: p99, ms | 15,855 (15,544–17,541) | 17,971 (17,750–18,003) | **+13%** |
| times written | 6.6 (6.5–6.8) | 4.8 (4.4–5.8) | **−27%** |
| backlog at the start | 162 (152–172) | 222 (195–223) | **+37%** |
| backlog at the end | 490 (482–623) | 565 (515–567) |  |
| files at the end | 630 (609–658) | 822 (777–822) | **+30%** |
| largest node, MB | 739 (720–741) | 744 (696–747) | +1% |
| **`acks`, 10 requests/s** | | | |
| ack p50, ms | 219 (217–223) | 266 (262–267) | **+21%** |
| ack p99, ms | 478 (469–511) | 577 (542–586) | **+21%** |
| dollars a month for requests | 308 (303–324) | 403 (386–407) | **+31%** |
| **`stratum ingest`, a million lines** | | | |
| seconds | 3.3 (3.2–3.7) | 7.8 (7.4–8.0) | **+136%** |
| the command's own CPU, s | 3.2 (3.2–3.6) | 9.0 (8.5–9.2) | **+181%** |

## What the figures say

No run was profiled, and no fix was timed alone. The causes named here are what the fixes are known to add.

- **Requests to the bucket.** Each version of the catalog now has a second copy ([L09](bugs/L09-lost-last-commit.md)), as have the ids of records ([E09](bugs/E09-ids-lost.md)), and a commit
  waits for the slowest of two PUTs and a GET ([L08](bugs/L08-a-suspended-leader.md)). With $16 for storage, a store of 100 GB a day now costs about $420 a month, and **misses
  [its aim of $400](acks.md)**. It cost about $325.
- **`stratum ingest`** now gives each line of a named file an id ([E03](bugs/E03-ingest-doubles-files.md)). It loads 130,000 lines a second, where it loaded 300,000, and the command's own CPU is the limit.
- **Memory.** The largest node is 300 MB larger under ingest and on `dense`, of the 8 GiB that it may take. The cause is not known. The node of 1 GiB stayed under 750 MB.
- **The node of 1 GiB is overloaded on both commits**: median waits are seconds, and over 1% of the queries for rows failed in every run but the old commit's first. As many everyday queries fail as before, but
  their p99s are 13 to 27% longer, and **in two runs of three a third of the scans failed**. A scan fails if it is refused or has shown nothing in 10 s; which it was, was not recorded. The old commit's median scan already waited 7 s in two runs.
- **Its compactor is further behind, and does not rewrite more.** One earlier run, on a busy machine, had live data written 20.9 times against 6.4, and a backlog of 320 against 187. The first did not recur, and the backlog at the end is within the old range.
  But the backlog after loading is 37% larger, and 30% more files are left at the end. "Times written" is bytes uploaded over the store's growth. It is unsteady when the history is still being compacted, as here, since that uploads bytes while it shrinks the store.
- **Space.** The benchmark counts the files that the catalog lists, and not the ids of records, which add [about 38 bytes a record](record-ids.md#what-it-costs) (computed). Without them a record of `dense` takes the same 50.7 bytes. The 14% less on `thin` is unexplained, and should not be counted as a gain: the stores were small and minutes old.

Larger stores, longer runs, dashboards and failovers were not timed.

## Formats, replies and availability

Each bug's file has the rest.

| what changed | bugs |
|---|---|
| **There is no rolling upgrade from e3ae1b8, and no way back.** The calls to the catalog and the segments of ids have new versions. A store that e3ae1b8 wrote is read as it is | L01, E11 |
| After that upgrade, searches for words and ids scan older data until its indexes and summaries are derived again | W14 |
| The bucket has `commits/`, `spare/` and `id-copies/`, and after a recovery `damaged/` and a new path under `catalog/`. Entries, footers and lineages gain fields | L03, L07, L09, L20, E09, M01 |
| `partial_success` counts repeats that chance could explain, and names a field that was skipped. An export with such a field and no record is a 400 | E01, L06 |
| An export gets a 413 if it needs over 1.1M ids, over 10 s to decode, or far more memory to encode than its rows take | E10, M04, M01 |
| A write gets a 503 after 8 s without a leader, or 17 s without a commit. `Retry-After` is 2 s | P05, P08 |
| A page can be shorter than its `limit`. A cursor from e3ae1b8 may be refused. A query that could never fit is a 400, and large ones that run together get more 429s | M02, M08, W04 |
| SQL has PostgreSQL's zones, casts, names of columns and regular expressions. A few rare forms are refused by name | W03, W07, W09 |
| `stratum recover` refuses where it is in doubt, unless given `--keep-all` | L03, L07 |
| Uploads that were never committed get a marker under `data/unlisted/`, and replaced files are deleted only after a listing of the bucket | [N](bugs/N-an-upload-outlives-its-retry.md) |
| `stratum ingest` gives each line a uid, and does not recognise files that e3ae1b8 loaded | E03 |
| A leader whose lease has lapsed does nothing until it has read it again. Of two nodes that cannot reach each other, one takes no writes | L08, U10 |
