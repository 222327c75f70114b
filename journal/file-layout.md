# The layout of a data file

**The problem.** One file must serve two opposite readers: a look-up that wants every column of a few rows, and a scan that
wants two columns of millions. Each request costs 30 ms and 130 µs of CPU whatever its size, and the files must stay plain
Parquet that DuckDB reads.

## What the prototype measured

Its code is in commit 8ffcbfd, under `spikes/format`. It ran on generated records of about 205 raw bytes, on busy shared cores,
so read times as ±30%.

| layout, zstd 3 | bytes a log | bytes a span |
|---|---|---|
| **sorted by (service, time), frequent keys in columns, the rest in a map** | **29.6** | **35.8** |
| by (service, host, time) | 29.0 | 35.2 |
| by (service, template, time) | 31.2 | 42.0 |
| by time | 52.7 | 45.1 |
| by trace id | 45.2 | 38.2 |
| all attributes in a map | 32.4 | 39.5 |
| lz4 in place of zstd | 46.9 | 40.2 |
| pages of 1,000 rows, not 8,000 | 36.5 | 38.7 |
| floor: the random ids, times and durations alone | 11 | 21 |

- Sorting by host saves 2%, but scatters a service's newest lines over all its hosts.
- With spans in trace order, one service's last hour reads 6.8 GB in place of 6 MB (computed for Kestrel).
- A group-by ran at 89-185M rows/s on a key with its own column, and at 6M through a map.
- Splitting bodies into templates and variables, as CLP does, saved 7% and halved the speed of a substring search.
- Vortex took 48-54 bytes a log, or 27-29 when tuned for size, and 4-5 µs a row to write. Parquet took 1.7 µs from OTLP on.

## What was chosen

**Sorted by (service, time), with up to 64 keys of each attribute map promoted to columns, file by file.**

**Values are stored as the text that SQL shows, beside a signature of their types.** A key may hold a number in one row and text in
the next. Typed columns would mean several columns for one key, and a cast in every query. Signatures repeat from row to row, and
only the reader of whole spans looks at them. The price: attributes come back in the order of their keys, not as sent.

**Small row groups, of 16,384 rows.** In a large row group, the pages of one row lie far apart, each behind its column's
dictionary: about 25 columns times two reads for each place that a trace touches (computed). A small one is a single read.

**Our own footer, beside Parquet's.** Small row groups make Parquet's large, and it has no checksums that a range read
can use without parsing pages. Ours holds, for each row group, its times, services and levels, and for each column chunk
its place and checksum. The catalog entry says where it is, so opening a file is one read. Chunks are decoded by Parquet's own
reader, one field at a time. The footer, statistics and page indexes are still written, for other readers.

**Ids are stored as bytes**, and shown as hex. DuckDB users need `lower(hex(trace_id))`.

## What changed when queries were made cheap

**Errors sort after the other rows of their service.** They are 2% of the rows and most of what is asked for. Errors by host, a search
for failed traces and words such as `timeout` now read a row group or two of each file. The price is that a busy service's newest lines
are in two places. Sorting all errors to the front of the file was considered, and would have made that two places for every service.

**The footer lists each service's rows**, with their levels and rough times. So the `service` column is never read, a service that
is absent costs no GET, and a small service decodes only its own rows of a shared group.

**A row group ends with its service once it has 4,096 rows, and spans stop at 8,192.** On a day's file of the benchmark's data:

| | row groups | bytes a log | row groups | bytes a span |
|---|---|---|---|---|
| always 16,384 rows (commit 1f0fa11) | 69 | 31.0 | 19 | 43.2 |
| cut at services, with errors apart and word filters | 169 | 31.7 | 60 | 44.1 |

The guess was that the dictionaries of hosts and pods would make small groups cost several bytes a row. They cost nothing: a service's
hosts are its own, so cutting between services repeats none.

**Each row group has a bloom filter** of its words, or in a flushed file of its ids (see [newest-minutes.md](newest-minutes.md)).

**Laying chunks out column by column** was put off, since it doubles the GETs of a trace search (computed). It came later, for a few row
groups at a time: [stripes.md](stripes.md). Attributes and times have changed too: [open-files.md](open-files.md).

**zstd's contexts were 11% of a merge's CPU.** Parquet makes two for every chunk that it reads or writes, and making one executes `cpuid`,
which a virtual machine traps. Pages are now decompressed with one context for each thread.

## The code that lost

- The other orders, the map alone, lz4 and templates: `spikes/format/src/c.rs` in 8ffcbfd. The trial of Vortex was never
  committed.
- Row groups of always 16,384 rows, with errors among the other rows: commit 1f0fa11.
- Two zstd contexts for each chunk: 28f7e1a, "Hedge slow GETs; count claimed files in the backlog".
