# The search language, its pages and its tail

**The problem.** Someone who has just been woken does not write SQL. They type a few words, page back, and watch for more. Each of those
must neither skip nor repeat a row, though rows have no ids, share times and arrive late.

Times below are medians of 3 to 9, on one node with a warm cache and 1.58M generated logs over two hours, before indexes and rollups.
The machine was at a load of 35 to 70 on 32 cores, so a difference of a fifth is noise.

## Compiled to SQL text

A search could have become a DataFusion plan. Text was chosen: the crate needs no engine, its tests are pairs of strings, whatever
speeds up SQL speeds up search, and the person searching can take the SQL further. The price is the risk of injection. So typed text
reaches the SQL through one function, and a property test strips the literals from the SQL of 20,000 hostile inputs and allows only our own words to remain.

- `-x` is `(x) IS NOT TRUE`. With `NOT`, `-host:a` would hide every row that has no host.
- A plain name is tested in both maps with `OR`, which scans can prune by. They cannot by `coalesce`.
- A bare trace id also searches bodies, because request ids and MD5 sums have the same 32 digits.
- The largest query, 200 durations that each expand to 8 casts, took 4.0 s. That is why terms are bounded.

## Pages under tied times

Rows have no ids, and a time may be shared by more rows than fit a page.

| option | |
|---|---|
| `time < last` | skips the rest of a tie |
| a row id of file and position | a new column through every scan; not built |
| order by time, and a second query for a tie at a page's edge | up to three queries a page; not built |
| **order by time and then every column shown; the cursor is a time and a count** | one query |

I expected sorting by two maps to be costly. It is not, since the scan has by then dropped all but the leading rows:

| ms | by time alone | by every column |
|---|--:|--:|
| 100 rows | 63 | 50 |
| 5,000 rows | 143 | 160 |
| 5,000 errors | 128 | 154 |

100,000 lines in pages of 1,000 took 10.5 s from a Python client. Each page within one tie sorts that whole tie again, which is slow only if
very many rows share one nanosecond.

## The tail

A tail by time misses late records, and a margin only moves the edge. So it follows catalog versions: the rows that arrived between two
versions are those of the unmerged files committed between them. The catalog already kept those entries, merged away or not, for as long as the older version can be
read, so this took ten lines and no stored state. It relies on a merge never describing its output as unmerged.

It is a long poll. With a stream the node would hold a place and a buffer for each reader, and resuming would need the cursor anyway.

## Whose `now`

At first a search took `now` from the clock of the node that was asked, while SQL and Jaeger's API already went by the bucket's. So on a
node whose clock was a week ahead, the last 15 minutes were empty, and the answer did not say so. It was found by reading, and is held by
`a_node_whose_clock_is_wrong_finds_the_last_minutes_by_every_route`.

## What is different?

The first sample was the newest rows of each of 12 slices of time, 2,000 in all (commit 01a3a4c, "Add the search language, its API and a live
tail that follows versions"). It passed its test, whose rows were independent. Real rows come in runs from one trace and one host.

| | newest of each slice | the same, thinned by a hash, 5,000 rows |
|---|---|---|
| values listed for four calm selections of 3 minutes | 20, 20, 20, 20 (the most there can be) | 3, 0, 4, 7 |
| an incident, with no query typed | the first 8 are trace ids | 5 values: two services, one pod by two names, `level:ERROR` |
| ms | 298 | 570, on a busier machine |

What is left in calm times is led by traces that are truly huge: the three that I counted have 472 to 931 logs, among 39,000.
A sample by `random()` took 263 ms, but reads the whole range however large, and would show two people different things at one link.
Not tried: counting the leading candidates exactly in a second pass.

## Running `stratum ingest` again

The server stores equal requests once, so the command only has to make the same requests again.

| option | |
|---|---|
| cut every 20,000 lines, and keep nothing | the last, short request differs once the file has grown |
| remember the offset that was acknowledged | wrong for another store, and blind to requests in flight |
| ask the server what it has | needs a key that may read, and races with requests in flight |
| **note each cut before sending it, and always send everything** | a second run costs as much as the first |

187 MB in 1.58M lines took 5.4 s, and 4.5 s the second time, with the same count after both. One core of the client is the limit.
Lines without times would come back sorted by their text if they shared one time of arrival, so the server puts them a nanosecond apart.

## Can the tests fail?

Four bugs were put in at once, and each failed its own end-to-end test: no tie-breaking columns, no thinning, a tail that ignores files
merged since, and an ingest that ignores its notes.

## The code that lost

- The newest rows of each slice as the sample: 01a3a4c.
- Pages by time alone and the sample by `random()` were timed, but never committed. The other options were never built.
