# Benchmarks that look like the real thing

The first benchmark ([benchmark.md](benchmark.md)) gave 430 ms, and that was true of its data only. It is kept as `thin`. Three things about it were too kind:

- **Density.** 200M records over 14 days are one part in 11,500 of Kestrel. With 400M records of four services in one day, 48 of 908 queries ran out of 60 s.
- **Text.** It has about a thousand templates, and no more however many rows there are. A design for counting phrases that passed on those settled 1% of phrases cut from real logs.
- **Questions.** They were a fixed list in SQL, nearly all within one service. A design that passed on four services read 2 GB for a search that named none of 3,000.

So `dense`, `busiest` and `wide` have other logs and another crowd. [docs/benchmarks.md](../docs/benchmarks.md) says how to run them.

## The logs, beside real ones

A *template* is a line with its numbers and ids masked. A row is *rare* if its template occurs under four times in its block of 65,536 rows.
`stratum-lab templates FILE...` measures a real log, and `stratum-lab templates --service N` a generated one, by the same code.

| | rows | bytes a line, mean / p99 | compressed | templates | they grow as rows to the | rare rows | distinct words |
|---|--:|--:|--:|--:|--:|--:|--:|
| OpenStack, nova-compute | 935k | 437 / 3,055 | 14.1 | 15,465 | 0.62 | 3.4% | 2,877 |
| OpenStack, neutron-server | 1M | 335 / 1,236 | 20.2 | 6,365 | 0.61 | 1.2% | 747 |
| OpenStack, nova-api | 470k | 378 / 786 | 20.4 | 2,011 | 0.64 | 0.5% | 2,003 |
| TrainTicket, all services | 173k | 562 / 16,384 | 16.5 | 781 | 0.27 | 0.5% | 686 |
| a server's auth.log | 7k | 111 / 167 | 8.3 | 393 | 0.54 | 4.5% | 308 |
| **generated**, service 0, as Java logs | 1M | 190 / 1,443 | 23.9 | 15,329 | 0.61 | 4.5% | 6,656 |
| **generated**, service 1, as Python logs | 1M | 256 / 947 | 26.4 | 13,496 | 0.60 | 3.8% | 5,307 |
| **generated**, service 3, as Go logs | 1M | 173 / 321 | 20.3 | 15,053 | 0.63 | 4.0% | 7,309 |
| an Apache access log | 10k | 236 / 444 | 19.5 | 5,040 | 0.83 | 58.7% | 2,084 |
| **generated**, service 2, an access log | 10k | 222 / 278 | 24.9 | 6,831 | 0.89 | 72.9% | 5,040 |
| the same | 1M | 222 / 278 | 24.3 | 319,944 | 0.83 | 53.9% | 110,794 |
| `thin`, service 0 | 1M | 70 / 105 | 10.9 | 246 | 0.00 | 0.0% | 262 |

OpenStack's are the `Nova` tests of github.com/dessertlab/Fault-Injection-Dataset, first rounds, joined in order. TrainTicket's are from github.com/IntelligentDDS/Nezha,
and the two small ones from github.com/elastic/examples. In the real files each physical line counts as a row.

In templates, rare rows, words and compressed size, the generated logs are about as hard as the hardest real one, or harder. **Their lines are shorter**, by about half, than those of
OpenStack and TrainTicket. That is deliberate: a record is already 308 bytes of OTLP, against Kestrel's 213. So a scan of bodies is cheaper here than it would be on those systems.
No real log that we have reaches 2M rows, so that growth goes on beyond them is an assumption. A test holds the generator to its ranges.

**Why templates never level off.** Reading the real ones showed that it is not the program's call sites, which are few. A few sites print free text: a name, a list of keys, a path, a document.
So a service has some hundreds of sites, and in 8 to 38% of its rows one of them prints a *variant*, drawn from a Pareto distribution that has no last rank. With a tail of 0.5 the distinct
variants in n rows grow as n^0.67, and with the fixed sites beside them the whole grows as the real logs do. An access log is the same with a tail of 0.2, and nothing but variants.

| considered | why not |
|---|---|
| replay real lines under new names and times | 2.5M lines repeat 400 times in a billion, so templates level off, which is the fault to be cured. Nor could the data be in the repository |
| a longer fixed list of templates | levels off too, only later |
| random words in each line | grows as rows^1, which no real log does, and would punish every summary alike |

Besides: lines carry their own timestamp and level, as logging libraries write them; a status in a message equals the line's attribute; pods last 12 hours, some two, and one in fifty ten minutes;
every resource has an instance id; and in one service of four it also has a task id that changes every ten seconds, so that a store cannot take resources to be few.

## The crowd

A person picks a range, sees one line and one span in it, and narrows a search for one to four steps by terms cut from those. Terms drawn apart would seldom match together, and an empty answer is cheap for
a store that prunes. Each step is one request, as before: 200 people make 40 a second. The web UI sends three for a search (rows, histogram, fields), so in searches this crowd is a third as large as its name.

SQL is never rounded. For percentiles and the slowest spans the web UI first asks for a rounded histogram, and passes its bounds and snapshot on, so the crowd does too. Each counts as a query of its own class;
adding them together would hold two requests to the limit of one.

**CPU by class.** Answers do not say what CPU they took, and in a crowd it cannot be told apart. A fit of the nodes' CPU to the number of each class in each second would need no extra time, but
under overload the CPU is constant and the fit says nothing. So after the crowd each class is asked alone. That also times scans to their end.

## The oracle at a billion records

The replay costs records times questions, and among four services nearly every question concerns every record. Two ways to cut that:

| | |
|---|---|
| decide each term once for each template, and count by template | The store is to work that way itself, so the two could share a mistake. Not built |
| **render every body and search it, for a sample of the questions** | Knows nothing of templates. Ten costly answers of each kind are checked, and every trace, id and short page |

On eight cores, checking took 68 s for `dense` at 250M records, 96 s for `busiest` at 200M and 106 s for `wide` at 214M. At a billion records it took 287 s, with 880 queries of which 318 had failed and so needed no check. Loading those records took 1,286 s.

**A rounded answer may be a minute old.** Allowing any state of the last minute would let a count be short by 1.5M records. But the answer names its snapshot, so the benchmark asks five times a second
which is the newest, and holds the answer to the records that were stored when its own was. The bounds and the number of bars are checked against the interface in every answer, sampled or not.

## What was found, and wrong guesses

- Commit 52141bb's p50 was off by 0.9% of the ranks in 2 of about 30 answers. That is within a t-digest's bounds, and outside the 0.5% that is now promised. `--loose-percentiles` is for such builds.
- I sized the first large runs by what the store would finally hold, 47 bytes a record, and filled the disks. At 1.2M records a second, files that had been replaced and not yet deleted took as much again.
  A kept store also kept them for good. It now waits for their deletion.

`wide` has only its real minutes. [synthesised-past.md](synthesised-past.md) says how thirty days are put behind them.

## The code that lost

There is none. The other options were only reasoned about.
