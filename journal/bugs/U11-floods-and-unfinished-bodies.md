# U11: Many attribute keys, gzip bombs and an unfinished Flight body

- **State:** partly fixed
- **Test:** `api::tests::a_flight_call_whose_body_never_ends_is_refused`; for the keys, those of M01

## How it showed
2.25M different attribute keys took a node to 1,580 MiB of 1,024. Gzip bombs were never charged to a tenant's rate. An unfinished Flight body was still open after 70 s, where 30 are promised.
Once, a leader with every role grew by 11 MiB a second after floods, to 1,608 MiB of 1,536.

## Cause
In nine exports, the keys took a node of 1 GiB to 537 MiB while it stored them, and to 1,200 MiB afterwards, when its compactor had their files. A request was charged only once it had been decompressed. tonic reads a Flight call's body, and had no deadline.

## Fix
- With flushes and merges metered (M01), the same keys in 1, 9 and 45 exports peak at 648, 652 and 717 MiB. The single export gets a 413.
- A bomb is charged for what it was decompressed to (M04). At 1 MiB a second, one of 100 MB gets a 413, and the next three a 429.
- A Flight call whose body has not ended after 30 s gets `INVALID_ARGUMENT`.

## Cost
None of its own.

## Still open
The leader's growth after floods was seen once, and no attempt has been made to reproduce it since flushes, merges and queries are metered. Leave a node's container room above `--memory`.
