# WE2: LogQL shuffles lines of one time

- **State:** fixed
- **Test:** `loki::series::lines_of_one_time_keep_their_order`

Found by independent testing. Twelve lines of one time came back shuffled, and `last_over_time` gave the greatest value and not the last.

**Cause.** Log queries sorted by time alone, and samples broke ties by value.

**Fix.** Both now use `_arrival` and `_place`, as searches do.

**Cost.** Log queries and those two functions read two more columns.
