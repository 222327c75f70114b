# Narrow columns side by side

**The problem.** A row group's chunks lay together, so that a look-up got whole rows in one request. A scan paid for it. It needed a
request for every row group, and the store joins ranges that are less than 256 KiB apart, so two narrow columns brought the bodies and ids
between them: 9.4 bytes a row for host and status of logs, and 33 for the name and duration of spans, of which 1 and 6 were wanted.

Parquet's footer gives each chunk's place, so chunks may lie in any order. A *stripe* is several row groups of one service, whose narrow
columns come first, column by column. The longer it is, the more a reader of one row fetches of other row groups.

## What each length costs

One file of 2M logs and one of 550,000 spans, of four services. These are counts, by the store's own rule for joining ranges.

| row groups in a stripe | 1 | 4 | 8 | 16 |
|---|--:|--:|--:|--:|
| logs, host: bytes a row; GETs | 0.9; 127 | 0.9; 35 | 0.9; 19 | 0.9; 11 |
| logs, host and status | 3.5; 127 | 3.5; 35 | 1.5; 32 | 1.1; 19 |
| logs, one whole row: MB; GETs | 0.5; 1.0 | 1.0; 1.7 | 1.7; 1.9 | 2.1; 4.5 |
| spans, name, kind and duration | 33.8; 9 | 6.4; 19 | 5.9; 12 | 5.9; 8 |
| spans, one whole row | 0.3; 1.0 | 0.7; 1.4 | 1.1; 1.7 | 1.7; 2.5 |

Then on two nodes with no cache and no summaries: `stratum-lab bench --benchmark dense --records 8M --span 2h --engineers 12 --think 300ms
--everyday --duration 70s --rate 2k --cache-size 0`. Mean MB and GETs of a query, from one run each. The runs drew somewhat different
queries, 10 to 130 of a kind, so only large differences count. Their times are left out, since the machine was busy.

| row groups in a stripe, of logs and of spans | 1, 1 | **4, 2** | 8, 4 |
|---|--:|--:|--:|
| p95 of every service | 32.1; 134 | 7.5; 138 | 7.5; 86 |
| counts by one term | 38.1; 89 | 31.0; 83 | 30.5; 72 |
| counts within one service | 15.7; 55 | 13.6; 53 | 12.8; 53 |
| the newest or slowest rows | 17.1; 57 | 11.3; 57 | 12.9; 54 |
| an old trace | 1.8; 7 | 2.6; 7 | 3.1; 8 |
| an id | 2.2; 38 | 3.1; 37 | 4.0; 41 |
| an e-mail address | 1.9; 7 | 2.8; 9 | 7.1; 15 |

**Four for logs and two for spans** take most of what scans gain, and make look-ups read about half as much again. Longer stripes would
bring two columns down to a byte or so a row. But counts can be answered from summaries, and whole rows from nothing else.

A service that fills one row group or less is never striped, so thin data is still one request a row.

## A trap

Spark gives a row group to the task whose range holds its middle, which it takes to be the first column's offset plus half the group's
bytes. With the narrow columns last, that could lie beyond the file's end, and no task would read the group. So they come first. Spark and DuckDB
agreed on stripes of 8, with the files cut into tasks of 1.5 MB.

To build the others, change the two constants in `crates/format/src/data/writer.rs`.
