# CL3: The Collector drops a backlog of large spans, and refuses an SDK's batch over 4 MiB

- **State:** fixed
- **Found by:** an outside tester, finding 9; it repeated on c796b1d. The receiver's limit: a tester of c796b1d
- **Test:** `go::collector::outages::a_large_batch_is_taken_over_grpc_and_passed_on_in_pieces`, `a_backlog_is_neither_joined_nor_sent_all_at_once`

## How it showed
With the advised `batch: {}`, a backlog after an outage was joined into requests of over 64 MiB. The node refused those for good, and thousands of accepted spans were dropped. Without any fault, 512 spans with stack traces of 9 KB were refused by the Collector's own receiver.

## Cause
The advice counted items and had no largest size. The gRPC receiver was left at its default of 4 MiB.

## Fix
`deploy/collector.yaml` ships with a batch that splits at 4 MiB and never joins, and with receivers that take 64 MiB. No advice is left to follow. Both cases that showed it were run again, and hold.

## Cost
Requests are no longer joined, so one file is read at about 26,000 lines a second when acks take 0.6 s.

## Review
A second engineer put a record of 2 or 5 MiB first, midway and last among 500 logs and spans. It cost only itself.
