# UI2: A click finds other rows than it counted

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `web/e2e/clicks.test.ts`; `search_layers::filters_narrow_every_route_and_leave_a_pasted_line_alone`; `tests::a_filter_gives_the_rows_of_both` in `stratum-search`. The browser's tests were seen to fail on c796b1d

## How it showed
After a pasted line with two spaces, a tab or `retries:3` at its end, a click on a value found nothing. After `a OR(b)` it narrowed only `b`. "Only this" beside an attribute named `pattern` or `under`, or one that the resource had too, searched for something else, as it did for a list with a 64-bit integer.

## Cause
The web UI cut the typed text into terms and joined them again with the new one. It had its own, incomplete list of the names that need `attributes.`, and wrote a span's values with `JSON.stringify`.

## Fix
Requests take `filters`, which the server parses apart from the query and never as a pasted line. The web UI keeps them in the address and shows them under the search box. A clicked key always names its map, and the sidebar counts that same place. The controls that write steps leave the filter's text as it is. A span's values are written as the server writes them, which a test compares. A service is found by the whole of a name that its column cuts at 255 bytes, as "Only this" gives it.

## Review
A second engineer compared 6,800 clicks' filters with their counts, on hostile names and on the demo, and 150 sets of filters with relations. Beside a node of c796b1d, no unfiltered answer was shown. The random clicks of the tests were skipped while the sidebar loaded, and now wait.
Left as they are: services whose names share 255 bytes are one to "Only this", and a field that is parsed `as under` is refused as a filter.
