# KN105: A purged line returns by syslog or `/api/v1/lines`

- **State:** fixed for `/api/v1/lines`, and no bug for syslog
- **Test:** `tests::purges::nor_does_a_line_whose_time_only_its_row_has` in `stratum-ingest`

A line that states its time, in milliseconds, is stored again after its purge if it comes without a key. Release 0.3 does the same, and the bulk API and Loki's hold.
Such a line's identity counts as stamped on arrival, and `may_equal_a_tombstone` leaves stamped rows out.

## Fix
A row that a parser has made is now compared with tombstones even if its identity has no time. The test failed first.
Dropping the condition on stamps altogether would have been shorter, but every log without a time would then cost a search once a record that is dated ahead has been purged.

I took syslog for the same fault, and a run on a real node showed that it is not. Each of its writes has a key of its own, and so is a new event. Syslog has no retries, and the manual now names it among what a purge cannot reach.
