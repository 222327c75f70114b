# E14: The recommended Collector can make a request that is too large, and drops its lines

- **State:** fixed
- **Test:** `go::collector::a_long_hole_in_a_file_costs_none_of_its_lines`

## How it showed
A file began with a hole of 70 MiB, as logrotate's `copytruncate` can leave. The Collector read that as lines of 1 MiB, sent 100 lines in one request, got a 413, and dropped it with the ordinary lines in it.

## Cause
`deploy/collector.yaml` set no `max_log_size`.

## Fix
It sets 200 KiB. A hundred such lines stay under 64 MiB even if each of their bytes is replaced with U+FFFD.

## Cost
A line of over 200 KiB is stored as several records.

## Review
A second engineer had that Collector tail a line of 45 MiB of invalid UTF-8, and then 1,000 ordinary lines, over gRPC. All 1,000 were stored, and a character for each byte of the long line.
The setting bounds only what is read from files, and not what programs send.
