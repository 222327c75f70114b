# N: `/fields` and `/difference` give several answers on one snapshot

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `search_layers::the_newest_rows_of_one_time_are_the_same_whichever_file_has_them`

## How it showed
With logs that shared a time, five nodes gave five answers to one request.

## Cause
The sample was cut by `ORDER BY time LIMIT n`, with nothing to break ties.

## Fix
Every column breaks ties, as for a page.

## Cost
Rows that tie at the cut are all read.

## Review
A second engineer read the change, and ran the case again on real nodes. It held.
