# A large flush stores its bodies' words as numbers

Figures are **(m)** measured, **(c)** computed or **(g)** guessed. Nothing here has been run at full size yet.

**The problem.** The query nodes index every new log's words for [the window](window.md). Decompressing bodies and cutting them took 1.8 of their 24 cores (m), and an exact query waits for that work on the newest file.
It follows the rate of ingest, so it belongs on the nodes that are sized by that rate. Writers may pay 1.5 µs a record for queries' sake, and acks should be no slower.

**The options.** Measured on twelve generated flushes of all 3,000 services, of 52,000 logs each. A log takes 72.4 bytes there, of which its body is 44.1. Our code had opt-level 1 on a crowded machine, so compare times only with each other.

| stored beside the footer | bytes a log | the home's ns a log | |
|---|--:|--:|---|
| nothing | 0 | 2,230 (m) | |
| the inverted index | about 55 (m, in memory): the file grows by 76% | about 0 (g) | The plan. Its upload would add 25 ms to an ack (c, at 90 MB/s), and the layout of postings would become a stored format. Not built |
| **the sentences, compressed** | **19.9 (m): 27%** | **830 (m)** | **Chosen.** The home inverts them |

A *sentence* is a body's words as numbers, without what its template masks. Of 100 logs 70 have a new one, and a log adds 16 words. Their encoding hardly matters (m):

| the words alone, with zstd at level 1 | bytes a log | ns to compress |
|---|--:|--:|
| **four bytes each** | 16.7 | 320 |
| words and separators apart | 15.5 | 250 |
| two bytes for each pair of a word and its separator | 14.6, and the table of pairs | 170 |

zstd at level 3 saves up to a byte, for half as much time again. The simplest was kept.

**What it gains.** The home's work on words falls by 63% (m). That is about 0.9 cores of 24, and 25 ms of each exact query's wait for the newest file (c, from 1.1 µs a log in an optimized build).

**What it costs.**

- Writers: about 0.8 µs a log (c), on a second thread. Encoding took 4,420 and 4,550 ns a log by the clock without it, and 4,530 twice with it (m).
- **The upload has 27% more bytes, which adds about 9 ms to the ack of a flush of 40,000 logs (c).** Acks have not been timed. The first merge reads those bytes too, and drops them.
- A flush of under 16,000 logs, a degraded one and a rewritten one have no sentences. Nor has one whose words [take over 16 MiB](bugs/fixed/N-a-flush-of-many-words-passes-the-memory.md). Their homes cut the bodies, as before.

**Wrong guess: that the home would fetch less.** It wants 33 bytes a log in place of 58. But the bodies lie between the narrow columns, and reads are joined across gaps of 256 KiB, so it fetches 77 in place of 71 (m).
Putting all narrow columns first would halve that. It would also triple what a reader of a few whole rows fetches, which is about as many bytes a second (c), so the layout stays.
