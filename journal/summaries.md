# Summaries: counting words, phrases and fields without reading rows

**The problem.** Only id look-ups and counts by service and level cost the same at any size. On `dense` at a quarter of its size, commit 52141bb
failed 106 of 544 counts of one term, and read 71 MB and 591 GETs for each of the rest ([benchmark-runs.md](benchmark-runs.md)).

The idea is an inverted index whose postings are counts: by term for all services, and by template within one. `crates/summary/src/lib.rs` says
how it works. This page has the choices that were made on the way. Sizes are from `dense`'s generator at its true rate, summarized 250,000 rows
at a time and then merged: 4 to 5M logs and over 1M spans, which are seven minutes. The long periods are far from full by then, so a day costs less.

## Which rows a summary has

| option | |
|---|---|
| Every first merge summarizes, as it indexes | A few hundred rows repeat nothing, so their summary is larger than they are. Leaving them out needs a mark, and the mark spoils the period when dense rows arrive beside them |
| Build every 20 s, from exactly the commits between two versions | Summaries always equal some snapshot. It needs a job of its own, which reads the rows again, and first merges must not cross its cuts. Not built |
| **A flag on each data file.** Any merge of 100,000 rows summarizes those that are not yet | Chosen. A query adds summaries to a scan of the other files, as it does with rollups, so any snapshot is exact. The rows are decoded already |

That has since become a job of its own, which keeps the flag ([deriving.md](deriving.md)). The price had been that a merge at Kestrel's full rate saw about a second of rows, which repeat less than twenty seconds do.

## Levels

A key's counts are kept by 10 s, a minute, ten minutes and an hour. The first build wrote every key at all four, and bounded a service by the size of
its record: over 1 MB and over a byte a row, it was dropped.

| | logs: bytes a row, as built; merged | spans | merging, µs a log |
|---|--:|--:|--:|
| every key at four levels, capped by size | 66.6; 13.2 | 17.5; 20.0 | 3.3 |
| **rare keys once, and lists chosen by rate** | **17.8; 8.2** | **3.2; 3.3** | **1.3** |

Both were wrong guesses of the first build:

- **Most keys are rare,** and adding a count of 1 up over an hour gains nothing. Their text was stored eight times. Now such a count is stored once, by ten
  seconds, and a query reads those beside its own level. Late rows and quiet services go the same way.
- **A size says little about a record that is not yet whole.** Ten seconds of an hour have a poor ratio, so the cap dropped the templates of all four
  services at ten minutes and above, where they are most wanted. Now the builder predicts a whole period's cells from the service's rate and its
  shapes' shares (`builder/worth.rs`), and merges decide nothing.

The first build was never committed.

## What is left out, and how a query knows

| left out | its mark | the query |
|---|---|---|
| numbers and ids in a body | the slot's stamp: their classes and lengths | scans the periods with a template that could hide its needle |
| an id's or a measurement's values | the field is listed as hidden | scans where it needs the value; `IS NOT NULL` needs none |
| an access log's rare phrases | a count under their common start, of two words or three | is exact for that start and for other phrases, and scans beyond it |
| a list with too many cells | its periods are marked omitted | scans that service's periods |
| fine levels of a thin store; terms that are random words | a gap in the footer | scans those times |

A predicate is judged over sets of true, false and NULL, so all of these are one case: it may be either, so the service and period stay open.

## Smaller choices

- **One table for every list:** sorted keys, cells of two labels, a dictionary of labels in each block. So there is one writer, one merge and one reader,
  and the index's merge policy serves unchanged.
- **A service's templates are read whole.** Word filters on their blocks would spare most of that, for one more round trip. Not built yet, and it is
  the weakest point: rare templates are about a byte a row, so a day of a median service is hundreds of megabytes.
- **Codes stay in a template after a fixed list of words,** such as `status`. Counting every pair of a word and a short number lost ([summary-cost.md](summary-cost.md)).
- **Rollups stay for now.** They count by the second and keep the exact times of errors, which summaries do not.
- **A summary that is out of reach is an error,** and only a damaged one becomes a scan. A scan would ask far more of a bucket that is already failing.
- Fields enter a shape most frequent first. Fewest values first let 300 flags that few rows had crowd out the status code.

**A wrong answer that the random comparison caught.** A thin store moves its rows to the start of the hour, and leaves a gap at finer levels. The gap
covered only the rows' true times, so a count by minutes found their sparse counts at the start of the hour as well, and counted them twice.

## What the first runs at size showed

**On 3,000 services the first commit (498f36d) was far too dear.** First merges wrote 150 bytes a row on `wide` and 200 on `wide-days`, where a row is about 55.

- A merge at the full rate sees one second: 500 rows of the average service, which repeat little. So a merge now looks at its inputs' footers, and summarizes
  only if each service has enough rows (`builder/worth.rs`). Otherwise it leaves them to the next merge, which takes a slice of the services over a longer time.
- A store's rate was taken as the sum of its services' rates, each as its rows find it. A trace writes its lines in one second, so every quiet service
  seemed to have a few rows a second, and a thin store kept every level. The rate is now taken over all services together.

**Long words were never counted.** A word that looks like an id is searched for in attributes too, which summaries know nothing of, and the index takes any
token of 14 letters for an id. So `NullPointerException` was a scan. The search now tells such a word from random letters.

**Phrases were cut in ordinary services too,** at one term for 16 rows. A cut after a common word then sent every phrase with that start to the templates.

**Shapes were judged a block at a time,** and each block of durations gave nearly every bucket again. A p95 of every service held a million shapes, and a crowd
of those took all of a node's memory for queries, so that light ones got a 429. They are now added up for each service first.

**Counts by host went with every attribute,** so a service with many routes had them omitted, and its top hosts were 2,400 GETs. Streams now have a list of their own.

## Where it stands

[benchmark-runs.md](benchmark-runs.md#with-summaries) has the runs. This page is of the first design. Since then, shapes have moved to [segments](segments.md), terms are
[written once](summary-cost.md), and summaries are [built by a job of their own](deriving.md).

**A wrong guess: that `wide` gained little because too few of its merges were summarized.** A second merge there has about 5,000 rows of each service, and may be the last.
Commit ea33b0a let it summarize, and 1e98173 undid that. One run each, on `wide --scale 0.12`:

| rows of each service that a merge needs | bytes a record | µs a record | largest node | queries |
|---|--:|--:|--:|---|
| no summaries (52141bb) | 49.7 | 10.5 | 2.0 GB | 8% fail |
| **14,000** | 64.1 | 17.1 | 5.5 GB | little gain |
| 5,000 | 84.1 | 18.4 | 10.6 GB, of 8 GiB allowed | 19% fail |

Something that summaries use is not charged to `--memory`, or not enough: the
compactor's flat 128 bytes for each row that it summarizes is the first suspect. That was it: [deriving.md](deriving.md#memory) has the figures and the cure.
