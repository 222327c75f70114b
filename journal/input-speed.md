# The speed of loading, printing and parsing

**The aims:** a million lines loaded in 4 s, 2.5M rows printed in 8 s, 300,000 lines a second parsed on a core, and each route within 1.5 times OTLP's processor time. **All four are still missed.**

The figures are from `bench/inputs.py` and `logparse`'s example `speed`, on a shared machine whose speed varied by a third from run to run.

## The commands

`bench/inputs.py commands --layouts logfmt`: a million lines with five fields, one node, the stand-in at its usual latency, and the two builds in turn. The first pair of runs shared 16 busy cores, and the others had 8.
The later build had `api` and `query` at `opt-level` 1, and the earlier one had all at 3.

| seconds | before | after |
|---|--:|--:|
| `stratum ingest` | 12.4, 13.0, 12.8 | 7.8, 7.0, 6.6 |
| `stratum search` | 17.7, 17.0, 12.6 | 4.2, 6.4, 5.0 |

**Loading.** One thread hashed, parsed, encoded and compressed. Over a fifth of the profile was the kernel, since the reading thread's channel was always full and each line woke it. Lines now pass in runs of 16 KiB, and requests are encoded on other threads. The two were not timed apart.
A uid hashes all the text before it, so that pass is serial. Moving it off the parser's thread, and more than eight requests in flight, were not tried.

**Printing.** The node and the command took turns, since a cursor comes only with the page before it. Only the last option was built.

| option | |
|---|---|
| Flight, with the search's SQL | The statement cannot give logs of one time in the order of their arrival |
| Slices as wide as the last page | A pasted line that is no valid query is a mistake in a slice without a match |
| **Slices from a histogram, in one snapshot** | **Chosen.** It reads the first page twice, and may wait 2 s for counts before it follows the cursor after all |

Searches with `fields`, `sort`, `limit`, `in_trace:` or `under:` still follow one cursor, as does a burst within the histogram's finest step.

## The parser

| thousand lines a second, median of five passes | plain | logfmt | JSON | JSON in CRI | syslog | access log |
|---|--:|--:|--:|--:|--:|--:|
| before | 476 | 221 | 123 | 79 | 134 | 146 |
| after | 475 | 217 | 186 | 101 | 142 | 150 |

A line of JSON was searched for every name of 27 loggers, and its time was read twice. Both are mended.
**A wrong guess:** a short cut for fixed offsets, a quicker hash of equal times and a filter before the search for a loose level gained nothing measurable on text. Its profile is flat, with no function over 15%.
`--dry-run` prints the same bytes before and after for 619 sample files.

## The routes

An ingester's processor time for a log, as a multiple of OTLP's with the same fields already parsed (about 7 µs). These are single runs of 300,000 logs, before the parser's changes.

| | OTLP, unparsed | lines | bulk | Loki, JSON | Loki, protobuf |
|---|--:|--:|--:|--:|--:|
| logfmt | 1.4 | 1.4 | 2.2 | 1.6 | 1.4 |
| JSON | 2.1 | 2.1 | 2.2 | 2.9 | 1.9 |

After the parser's changes, with everything at `opt-level` 3, these are the medians of three runs on a very busy machine. OTLP took 6.4 µs with logfmt and 6.2 µs with JSON. Two of the ten still miss 1.5.

| | OTLP, unparsed | lines | bulk | Loki, JSON | Loki, protobuf |
|---|--:|--:|--:|--:|--:|
| logfmt | 1.16 | 1.17 | **1.92** | 1.34 | 1.41 |
| JSON | 1.48 | 1.40 | 1.21 | **1.65** | 1.19 |

Both of those read two layers of text for each log. In three runs of that build at a load of 130 on 32 cores, a million lines took 11 to 19 s to load and 7 to 25 s to print. The commands themselves used 7.0 to 8.4 s and 4.2 to 5.3 s of processor time.
[An independent test](testing-inputs.md#a-second-pass-after-the-work-on-speed) found no line that these changes lose, double or misplace.
