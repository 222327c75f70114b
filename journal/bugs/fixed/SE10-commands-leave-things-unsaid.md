# SE10: `status` is stale without a warning, `sql --json` repeats a key, and a hint leaves out the range

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `cli::answers::every_command_and_route_says_that_it_is_stale`, `each_column_has_a_key_of_its_own_in_json`, `a_short_flag_with_its_value_is_no_query_and_a_negation_is_no_flag`

## How it showed
A node that was cut off gave its last counts as current. A join printed `service` twice in one object. A hint for a search of a day was printed without `--since`.

## Cause
The status had no `stale`, which is what the client warns by. Columns became keys as they were. A hint had a range only if its rows were outside the asked one.

## Fix
The status has `stale`. A second `k` is printed as `k:1`. A hint repeats the range.

## Cost
None.

## Review
A second engineer read the change, and found nothing.
