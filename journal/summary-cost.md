# Paying for summaries

**The problem.** Summaries may add 10% to the stored bytes and 25% to the CPU of a record, against commit 52141bb. As first built they added 26% and 110% on `dense`.

The tables of steps below are from a program that calls the writers on one thread: ten minutes of `dense` (7M records), and 50 s of `wide` at an eighth of its rate
(12M). It is not in the repository. Bytes are exact. Times are from a virtual machine whose runs differ by up to 20%.

## Where it went

For each log, at commit 7686fac, built a million rows at a time and merged:

| | `dense`: bytes | `wide`: bytes |
|---|--:|--:|
| words | 0.6 | 4.1 |
| phrases | 2.9 | 13.3 |
| values | 0.1 | 0.9 |
| shapes | 7.5 | 31.8 |
| µs to build them, and for each merge | 5.4; 0.7 | 10.1 |

A build wrote its counts at four resolutions. It sees a few periods of ten seconds, so on `wide` those were four equal copies. And the data files cost more than
the summaries: a log was written three or four times, at 1.5 to 3.5 µs each.

## What was done

**Merges copy full row groups.** A busy service's row groups are full after one merge or two, and sorting them again only moves a few late rows. So a group that is half
full and of one service goes into the output as it is. A later merge of `dense` went from 1,733 to 179 ns a log. The second merge of `wide`, where most services are
small and the inputs overlap in time, went only from 1,851 to 1,662.

- The price is that a service's groups may overlap in time. No instant lies in more than two copied ones, and the rows that are left over make a third.
- A group now ends before a busy service's errors, and between that service and its neighbours. Otherwise its first and last groups could never be copied.
- Parquet's footer has no checksum, and a copy needs what it says of pages and statistics. So our footer has a fingerprint of those, and a group that differs is rewritten.

**A count by term is written once.** A merge promotes a key to the longer periods only when its name has over 768 cells in 43 minutes, and the key has eight for each
label. For that, all the levels of a name lie together, so a query also finds them in one read. The services are listed once in the footer, and not in every block.

**Shapes became segments,** which are written once too. That is most of the bytes saved.

**Terms are worked out for fragments,** the pieces of a template between its slots, and counted in arrays. Before, each count was a look-up in a hash table.

**A resource's id that keeps changing is hidden.** One service in four has a `task.id`, which made a new stream of each pod every ten seconds.

**Bodies have larger pages, and no match under six bytes:** 27.9 to 26.3 bytes, in 11% less time ([template-column.md](template-column.md)). Reading one row now decompresses twice as much.

| for each log | before | after |
|---|--:|--:|
| `dense`: bytes of terms, and of shapes | 3.7; 7.5 | 3.3; 2.0 |
| `dense`: µs to build, and for each merge | 5.4; 0.7 | 2.1; 0.4 |
| `wide`: bytes of terms, and of shapes | 18.4; 31.8 | 10.8; 6.8 |
| `wide`: µs to build | 10.1 | 3.4 |

## What is left out of an access log

An access log's rare phrases used to be counted under their first word, with a mark. But `/orders/payment-xyz` then marked `payment`, in every period, and a
search for `"payment failed"` that named no service had to scan the access log. Now its pairs of words are all kept, and only a rare third or fourth word is cut.
That costs more bytes, and is why phrases shrank so little. An access log could also lose all its terms, for having more of them than rows. Now only random words do.

Cutting the rare phrases of applications too was not built. It would halve the terms, but people paste phrases from rare lines, and each would then read the
templates of every service that has its first words.

## Two trade-offs

**Which numbers are part of a phrase.** A number of up to three digits stays in the template after one of sixteen words, such as `status`. The other way counts every
pair of a word and such a number, so that `attempt 3` and `len: 752` are terms. It is commit e19d67f. Two runs each:

| for each log | `dense`: bytes of terms | µs to build | `wide`: bytes of terms | µs to build |
|---|--:|--:|--:|--:|
| **sixteen words** | 3.69 | 1.9; 2.1 | 10.82 | 3.2; 3.6 |
| every pair | 3.86 | 2.1; 2.5 | 11.16 | 3.7; 4.2 |

The bytes are little, but each pair is hashed row by row, for 4% more CPU a record. There is none to spare, and a pair is no help beside a second term, which the templates
must judge. So the sixteen words stay, and other pairs are scanned.

**How often to build.** Five minutes of `dense`'s logs, merged four summaries at a time, once each:

| a build every | 11 s | 19 s | 30 s | 60 s |
|---|--:|--:|--:|--:|
| bytes a log as built; once merged | 14.7; 5.8 | 12.2; 5.8 | 10.4; 5.8 | 8.6; 6.1 |
| µs a log to build; to merge | 1.8; 1.3 | 1.7; 0.9 | 1.7; 0.8 | 1.8; 0.5 |

The guess was that small builds are dear to make. With four services they are not, but each quartering adds a merge. With 3,000 they are large: 31 bytes for
15 s of `wide` against 18 for 50 s, and 0.9 µs to merge them. Twenty seconds stays, since every query scans what is not yet summarized.

## What failed

- **An estimate of memory that was 2.5 times too high** cut every build of `wide` into pieces, which then had to be merged. It was a guess. It is now fitted to what the allocator counts.
- **A wrong answer that the comparison with DuckDB caught before it was committed.** A thin store moves its rows to the starts of long periods. The counts of
  numbers stayed where they were, and were then dropped.
- Higher zstd levels for the keys saved 1%, and for the templates' dictionary 2%.

## The result

Two nodes load and compact the records, on a virtual machine of eight cores that ran nothing else. Everything stored is counted, as is the hourly merge.

    stratum-lab bench --benchmark dense --records 84M --span 2h --cores 6 --settle-max 6m --duration 2s --engineers 1
    stratum-lab bench --benchmark wide --scale 0.12 --cores 6 --settle-max 6m --duration 2s --engineers 1

| commit | `dense`: bytes a record | µs a record | `wide`: bytes a record | µs a record |
|---|--:|--:|--:|--:|
| 52141bb | 44.8; 44.7 | 7.3; 7.0 | 49.6 | 8.2 |
| 7686fac, built incrementally | 56.4 | 15.4 | | |
| **7b7a8e1** | 49.9; 49.9 | 8.4; 8.1 | 66.1 | 14.8 |
| against 52141bb | **11% more, a miss** | 15% more | **33% more, a miss** | **80% more, a miss** |

Two runs of `wide` on the way gave 61.2 and 62.8 bytes, and 14.7 and 15.7 µs. Durations of all services and finer periods were then added for its queries.

`wide` has five minutes of each service, so it pays in full for spelling out every template and phrase once. A longer run should spread that, since templates grow more slowly
than rows, but none was made. Its summaries were also written nearly twice over by their merges, and its small services have few row groups that can be copied.
