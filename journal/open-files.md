# Data files that other engines read rightly

**The problem.** Our files were valid Parquet, and other engines got them wrong. Over an Iceberg table of them, Spark found 0 rows of
171,873 for a filter on `time`, because it took nanoseconds for microseconds. Trino failed on that column. Trino and DuckDB 1.5 could
not read `duration_ns`. An attribute was a column in one file and part of a map in the next, so whoever read only the column
undercounted, without an error.

All numbers below are for 1M generated records, flushed in 15 files and merged twice, on one thread of a busy machine. Bytes are exact.
Times are the best of three, and differ by 10% or more between runs of one build.

## Time

`time` is now microseconds, and `time_nanos` the rest. Both are delta-coded, which costs 0.2 bytes a row more than one column.

The guess was that two columns would cost little more to read. They cost three times as much: 6.2 ns a row against 2.1.

| reading `time` of logs, ns a row | |
|---|--:|
| one column of nanoseconds, before | 2.1 to 2.9 |
| two columns through Parquet's reader, and a pass to add them | 6.2 |
| our own decoder, into one buffer | 5.3 |
| the same, unpacking with a constant width | 5.7 |
| our own decoder, and zstd level -1 | **3.0 to 3.7** |

The decoder was not the trouble. zstd was Huffman-coding the packed bits to save 3%, and that is slow to undo; a negative level
leaves it out. Spans, whose pages are small, now read `time` faster than before: 4 to 5 ns against 7 to 9. Constant widths were removed again.

`duration_ns` went from byte planes to deltas, which every engine reads.

## Attributes

| | against it |
|---|---|
| every attribute in one map | A group-by ran at 6M rows a second, against 89M or more on a column ([file-layout.md](file-layout.md)) |
| the whole map, and columns beside it | About a quarter more bytes (computed), and every attribute written twice |
| numbered slots, and a view that puts them together | Only the view is right. Whoever reads the table can still get half |
| a list of promoted keys for each tenant | A key promoted today is still in the map of yesterday's files |
| **a shredded Variant** | Needs a recent engine, and version 3 of Iceberg. Two leaves for each key |

A shredded Variant is what we had, columns for frequent keys and a remainder, but in the standard, so the reader puts them together.
An engine that does not know the type fails, or shows a struct of bytes. DuckDB 2.0.1 and Spark 4.1.4 gave the same counts and sums
over a filter on time, attributes included, on flushed and merged files together. Both read them as plain Parquet.

They were later put into an Iceberg table by their field ids: 950,000 records in flushed, merged and copied row groups, read in splits of 1.5 MB. DuckDB 1.5.5 and
Spark agreed with each other and with their plain reading, on counts, sums, ids and four attributes. Iceberg 1.12's vectorized reader refuses a shredded Variant, so it must be turned off.
**Trino 476 is worse off than before.** It fails on the Variant's annotation in the footer, even in a table without those two columns. Leaving the annotation out would
make attributes a struct of bytes for everyone who reads plain Parquet, and Trino would still lack them. No later Trino was to hand.

Two details keep it cheap. A shredded key's column lies two levels deep, for which Parquet's reader has no fast path, so a page's
levels are rewritten as those of a flat column before it is decoded. And the footer lists the keys that the remainders have, so a
search for a key that none has reads none of them.

## The stream

A resource is not shredded. It is one value in a dictionary, and a row has one code for all of it. That code is the `stream` column,
and other engines see it as `resource`. A key that would swell the dictionary, such as a request's id, is shredded out of it.

| logs | bytes a row: before | after | CPU to write three times, µs: before | after | reading the pod, ns a row: before | after |
|---|--:|--:|--:|--:|--:|--:|
| 4 services, 400 pods, 5 resource keys | 32.6 | 32.9 | 4.2 | 4.0 to 4.1 | 2.4 to 3.0 | 4.3 to 4.9 |
| the same with 15 keys, as in Kubernetes | 36.5 | 33.3 | 5.3 to 5.4 | 4.5 to 4.9 | 2.1 | 6.4 |
| the same with 5 keys and an id | 35.2 | 35.5 | 4.5 to 4.7 | 4.4 to 4.6 | 2.1 | 4.6 |
| 3,000 services, 30 rows a pod | 31.0 | 31.9 | 4.8 to 5.4 | 4.5 to 4.8 | 5.5 to 6.0 | 17 to 18 |

Spans of 3,000 services fare worst: 45.1 bytes against 42.7, 3 to 5% more CPU to write, and 30 ns to read the pod against 9.

So the stream pays where resources are as large as real ones. It always costs a reader of one resource key, who must decompress every
stream of the row group. `host` therefore keeps a column of its own. The guess that the stream would save 1.9 bytes a row everywhere
was wrong for five keys, of which only two vary much.

## All of it together

Two builds that differ only by this, the tagged footers, [lineage](lineage.md) and [stripes](stripes.md) ran side by side, twice, on four
cores each of a machine with a load of about 100. `stratum-lab bench`, with `--preset ingest --rate 90k --duration 35s`, and with
`--records 5M --engineers 60 --think 300ms --everyday --duration 30s --rate 200`:

| | before | after |
|---|--:|--:|
| records a CPU-second | 117,100; 111,100 | 113,700; 109,600 |
| the nodes' CPU for each query, ms | 5.2; 4.7 | 5.4; 5.0 |
| the worst everyday p99, ms, which is mostly that load | 1,428; 2,109 | 1,861; 1,714 |
| bytes a record, with indexes | 49.2; 49.3 | 50.9; 50.9 |
