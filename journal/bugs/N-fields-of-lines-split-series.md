# N: The fields of a line split its series in LogQL

- **State:** partly fixed
- **Test:** `loki::series::the_fields_of_a_line_split_no_series_but_attributes_that_were_sent_do`

Found while [WE3](fixed/WE3-parsed-fields-split-series.md) was fixed. Two JSON lines that differed in a field, and that came by `stratum ingest` or another input of lines, were two series of `count_over_time`. Loki would give one.

**Cause.** Their fields are stored as if they had been sent as attributes, and nothing marks the row as a line.

**What failed.** Such rows have no observed time, scope or severity number, but an OTLP log may lack them too, and would lose its real metadata. To look for each pair in the body fails for JSON, whose body is only the message.

**Fix.** `_name` tells. From level 4 it has the hashes of the lines that a node parsed. A loader's line has had one since level 3, with a uid and no observed time. All the metadata of such a row is derived.

**What is left.** Rows without such a `_name` still split series: those of syslog, and those that a node parsed below level 4. An OTLP log that has a uid but neither a time nor an observed time is taken for a loader's line, so its attributes split series only if the query names them.
