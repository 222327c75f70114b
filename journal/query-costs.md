# What a query costs, and five changes that were not kept

**The problem.** With exact bounds the crowd's queries time out at full size, where a word's count in all services takes about 1,000 CPU-ms. The budget is 100.

**The roofline.** The ten seconds that a bound cuts through have 15M logs. At 300 ns a body that is 4.5 CPU-seconds (computed), so no faster search will do: an edge must read less.

Figures are from `stratum-past --scale 0.2` on two nodes of three cores. They are **single runs**, on a machine whose other cores were compiling.

## Where the time goes

A profile of 1c871104 with round bounds, 70 people and 70 dashboards. Rows overlap.

| | % of all samples |
|---|--:|
| large scans, with their transfers | 32 |
| everyday queries, without the window's builds | 32 |
| of those: filtering rows; summaries' segments; reading rows whole; counts of terms | 8.3; 6.5; 4.2; 2.1 |
| the window's builds | 14 |
| other transfers | 14 |
| decoding data files' footers, four fifths of it for scans | 8 |
| zstd's sequences | 18 |

## What was tried

All five were undone by cf9f193a. With them the query crate's tests passed, and three new comparisons with plain scans (07f453a5).

| commit | change | timed |
|---|---|---|
| e0d20346 | Read the shorter side of a bound, and subtract it from the period's counts | with the next two |
| 2c5124e8 | A predicate cache: a bitmap of each row group's matches, for rows as well as counts | likewise |
| 12ba1670 | Varints without a branch on their length, and one allocation for each list | likewise |
| a1f4e234 | Builds of flushed files take their turn as small queries do, and a query of named services scans what is not built | never |
| f22725a7 | The window indexes numbers only while they are sought often | never |

With `--bounds exact --engineers 50 --dashboards 50`. No checked answer was wrong.

| | before | the first three |
|---|--:|--:|
| a word's count in all services: mean CPU-ms; row groups; MB | 208; 133; 15.0 | 207; 141; 15.3 |
| a count in named services: CPU-ms | 39 | 39 |
| rows of named services: CPU-ms; MB | 86; 9.3 | 83; 8.4 |
| the main number, ms | 1,902; 2,125 under `perf` | 2,475 |

## Wrong guesses

- **I expected subtraction to halve an edge.** One count selected 71,323 rows in place of 537,320, but read 357 row groups in place of 419, and 66 MB in place of 70. So nearly all of the period's row groups seem to
  reach across the bound, and either side needs them. I had taken "files a second long" from [cheap-counts.md](cheap-counts.md), without opening a footer.
- **I expected cached matches to make a dashboard's rows cheap.** A third of their row groups came from the cache, and the CPU did not move.

Subtraction is also easy to get wrong. Summaries still count rows that a purge or a rule has removed just outside the range, and a partial scan of the other side would count too many.

## What is left

| | |
|---|---|
| Builds fall to queries | On real machines, pages of one service's rows that read under 10 MB were charged 3 CPU-seconds. By the code, the window's builds give way to every waiting query, until one needs them, pays for them, and ranks as a scan. The fourth change is meant for that, and needs timing in overload |
| An exact edge | It needs finer counts, or row groups that are short in time. Both change what is stored |
| Gaps in summaries | In that run some counts scanned 696 periods and 500 MB, with 15M rows. A cause was [found later](exact-edges.md#three-faults) |

## Long repeats

The e-mail pattern of [long-repeats.md](long-repeats.md) found the right 2,000 of 200,000 lines in 0.1 s, as a search and in SQL's `regexp_like`.
In `regexp_replace` it was still refused, for its compiled size. That was [fixed later](long-repeats.md#outside-the-scans).
