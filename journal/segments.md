# Any filter within one service: segments and their projections

**The problem.** On two hours of `dense`, "any filter within one service" had a p99 of 48 s in the crowd, and 6.7 s among 15 people. The slow-query log showed
one cause in most of the slowest 25: a word together with a host, a pod or a version. The list of shapes that has both templates and streams has nearly a cell for
each row, so the builder had left it out, and the query scanned 500 to 870 MB of bodies. Shapes were also two thirds of the summaries' bytes: every list was
written at four resolutions from twenty seconds of rows, and each block repeated its labels' text.

| option | |
|---|---|
| Keep the lists, and predict better which to write | A build sees 20 s, and cannot know what an hour will add up to. Whatever it leaves out is lost for good, and is a scan |
| Scan the narrow columns, with a column of templates | 5 bytes a row and more, so a gigabyte for a service's day. It is what edges and the newest files use |
| Word → shape postings | Twice the bytes of templates, and they cannot tell a phrase |
| **Always keep the full detail, as integers, and derive coarser copies from it in merges** | Chosen. Nothing is left out, so no filter falls back on bodies. Which copies pay is measured, not predicted |

This is the greedy choice of views for a data cube (Harinarayan, Rajaraman and Ullman, 1996), made for each service and hour. `crates/summary/src/shapes/mod.rs`
says how it works. The lists that lost are in commit 7686fac.

| two hours of `dense`, 15 people, one run each | p99 ms | MB a query | GETs | stored bytes a record |
|---|--:|--:|--:|--:|
| lists of shapes (7686fac) | 6,676 | 70.9 | 115 | 56.3 |
| segments, which dropped templates too readily | 6,662 | 42.3 | 78 | 49.8 |
| **segments** | **639** | **6.0** | **42** | **49.9** |

## Smaller choices

- **Numbers are a segment's own, and a segment is at most an hour.** One dictionary for a day would have a third of the templates. But "the last 24 hours" meets two days and
  the pieces of the second, which is as many again, and a short range would read all of it. With hours, a merge beyond the hour only copies bytes, and its memory is bounded.
- **A query reads an hour's templates whole,** about 1 MB. Filters of the words in each block were not built. Sorted templates share their starts, so only the rest of
  each is searched, and the verdicts are cached, since a search comes three times and again as it narrows. In a benchmark whose rare text is drawn from the same words as its
  common text, nearly every block would pass such a filter. That is reasoning: it was not measured, and real logs may differ.
- **The query sorts labels into classes, and a projection will do if it mixes none.** The search box asks for a field in both the attributes and the resource, and the lists needed
  an extra round trip to learn which had it. Time is a dimension like the others, so a segment that lies wholly in one bar is read by the hour.
- **`-host:a` subtracts.** It would otherwise read the cells of every other host.
- **Projections without streams keep the version,** which would otherwise select half of the base.
- **Five minutes, not ten.** A day's histogram without round bounds steps by 15 minutes, which ten does not divide, so it was counted by the minute.
- **Names that are data.** One record in 300 has an attribute that no other has, and each made a label of its own. Over 256 names with one prefix become one mark, and only a search for such a name scans.
- **Durations across services have segments of their own.** A day of 3,000 services is 72,000 segments.
- **What summaries settle for a tile is cached under the names of its summaries.** Bounds that differ by seconds share every tile but the edges.

## Wrong guesses

- I kept the old rule that a service has no templates if it has more than 0.35 for each row. A thousand rows of an ordinary service have that many, and one such
  piece leaves every period that it touches unknown. That is the second row of the table. The bound now grows as templates do, as `12 × rows^0.65`.
- I took the cost of a percentile to be in reading cells. For p95 of 3,000 services, 2.6 MB were read, and a second went on judging 1.6M rows, one for each service and bucket.
  Buckets now lie beside a shape, unless the query groups by them.
- A store of many services kept no periods under a minute, because they repeat too little to be small. Every 15-minute chart was then a scan of all its rows. A resolution
  is now also kept above 1,000 rows a second, whatever it costs. My first bound, 5,500, failed on `wide`: rows that were an hour late made five minutes seem an hour. On `wide` that is paid in bytes ([docs/benchmarks.md](benchmark-runs.md)).
