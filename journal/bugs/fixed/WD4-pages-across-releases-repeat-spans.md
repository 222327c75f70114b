# WD4: Pages that go between release 0.3 and a later one repeat and skip spans without an end

- **State:** fixed, by a refusal
- **Test:** `operation::upgrading::a_cursor_goes_on_in_the_other_release_unless_that_orders_the_rows_otherwise`, end to end

Found by independent testing. Pages of a plain search of spans, from a node of 0.3 and one of 0.4 in turn, gave 120 rows with 105 different spans.

**Cause.** A cursor counts the rows of its time, which are ordered by their columns. Such a span's duration was 0 and is now NULL, but the cursor's version changed only if the search named a duration.

**Fix.** While the store is at level 2, a search of spans has version 3, so the other release refuses its cursor with a 410. To order spans as 0.3 does would have kept a second order in the scan for one upgrade, and the order would still have changed under a cursor at `stratum upgrade`.

**Cost.** Beside nodes of 0.3, every search of spans that changes release between two pages must start again.
