# KN105: A purged line returns by syslog or `/api/v1/lines`

- **State:** open
- **Test:** none

A line that states its time, in milliseconds, is stored again after its purge if it comes without a key. Release 0.3 does the same, and the bulk API and Loki's hold.
Such a line's identity counts as stamped on arrival, and `may_equal_a_tombstone` leaves stamped rows out.
