# N: The fields of a loaded line split its series in LogQL

- **State:** open
- **Test:** `loki::series::known_issue_the_fields_of_a_line_split_its_series`

Found while [WE3](fixed/WE3-parsed-fields-split-series.md) was fixed. Two JSON lines that differ in a field, and that came by `stratum ingest` or another input of lines, are two series of `count_over_time`. Loki would give one.

**Cause.** Their fields are stored as if they had been sent as attributes, and the row does not say that it was a line.

**What was considered.** Such rows have no observed time, scope or severity number, but an OTLP log may lack them too, and would lose its real metadata. To look for each pair in the body fails for JSON, whose body is only the message. A cure needs a mark in new rows, which the loader must send, and cannot reach stored ones.
