# KN68: If the bucket ignores conditional PUTs, two leaders can write

- **State:** [a stated limit](../../docs/accidents.md#a-bucket-that-ignores-conditional-puts) of a bucket that breaks its contract
- **Test:** `simulation::two_leaders::two_leaders_can_write_while_the_bucket_ignores_conditions`

It is a known limit. No acknowledged record is lost, but the store may need `stratum recover`.

[No node can prevent it](U10-admitted-limits-of-leadership.md#still-open) while the catalog's log is SlateDB's, whose only fence is that condition. A log whose objects are named by their writers could. That is another stored format, which nodes of 0.2 could not share, and it was not tried.
