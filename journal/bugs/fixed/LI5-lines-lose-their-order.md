# LI5: Lines of one time, and JSON lines without times, lose their order

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `ingest::reading::tests::lines_of_one_time_keep_their_order_though_others_come_between`. Such lines are misread by the command of c796b1d, as `ingest-shuffles-lines-of-one-time` and `ingest-reorders-json-lines-without-times` show.

## How it showed
Two stack traces of one second, with a later line between them, came out with their frames alternating. Lines of two hosts in turn came out host by host.

## Cause
Only the last time had a count of its lines. A request was grouped by service and host, and the node gives times in the order of the request.

## Fix
Each of the last 65,000 times or more has its count (`reading::order`). Lines without times are grouped only with their neighbours (`lines_without_times_are_sent_in_their_order`).

## Cost
Up to about 7 MB of memory for each load, and larger requests where such lines alternate between hosts.

## Review
A second engineer read the change, and loaded real logs with many lines in one second. They kept their order.
