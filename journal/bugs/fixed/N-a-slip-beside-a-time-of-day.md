# N: A mistake in a query that has a time of day gives no rows in place of a 400

- **State:** fixed
- **Found by:** a tester of the fix of SE11
- **Test:** `search_layers::a_line_that_is_no_valid_query_finds_itself`

## How it showed
`@timestamp>=2027-01-04T08:15:02Z` and `"08:15:02" level:eror` were answered with no rows. Commit c796b1d refused both. The test's slips were seen to get a 200 from a server without this fix.

## Cause
The fix of [SE11](SE11-lines-that-cannot-be-pasted.md) took any mistaken text with a time of day for a pasted line, and dropped its mistake.

## Fix
Only a row that has the text shows that it is a line. Without one the mistake is reported, with the remark that no row has the text either.

## Cost
Such a line takes one more scan. If it is not in the range, it gets a 400 and no hints. The test expected no rows for such a line under another `service:`, and now expects that 400.

## Review
A second engineer read the changed assertion. It is as strict: it still fails if the line is found under another service, and now demands one status and its words. The test is newer than c796b1d, and the line before it still expects rows under `service:`.
