# TR11: "Find the cause" depends on the order in which rows arrive

- **State:** fixed
- **Test:** `tests::the_order_of_the_rows_does_not_matter` in `stratum-suspects`

## How it showed
Independent testing found it. Three services log with trace ids, five seconds apart, and send no spans. 100 equal requests with one snapshot gave 195 or 200 selected traces, other shares and another example. Release 0.2 does the same.

## Cause
A trace's lines were not sorted. Without spans, the line that the scan gave first stood for the trace's start, and so chose its side.
Three other orders had ties that the scan broke: lines outside traces at one time, two versions of one span, and a service's fatal lines at one time.

## Fix
Rows have a total order, by time and then by all their content, and `assemble` puts traces and their rows in it before anything is measured. The scan for a fatal line is ordered by all its columns.

The test shuffles 20 seeded inputs that have the first three kinds of tie, and compares the whole verdicts. It failed before the fix. The order of fatal lines has no test.

## Cost
A sort of each trace's lines.

## Lead
`a_share_of` in `search/suspects/sample.rs` cuts its list of trace ids at two to four times the expected length, in no order. By reading, a sample that reaches that limit may differ between requests. It was not shown. An order by id would favour early traces where ids begin with a time.
