# W11: The web UI shows a part as the whole

- **State:** fixed
- **Test:** `web/e2e/cuts.test.ts`; `web/src/table/table.test.ts`

## How it showed
An endpoint that failed every call was absent from its service's 15 busiest. A pasted request id found no log. Charts and field counts stood still under Live, and a failed histogram kept the tail from starting, while it said "0 arrived".
A field's values ended at 20, and a trace's logs at five minutes from it, with no sign.

## Cause
Each view cut its answer or ignored `more` by itself.

## Fix
Endpoints lists those that fail beside the busiest, and says of how many. An id that is no trace's leads to the logs that mention it. The tail starts without its histogram, and what is not live says so. Values and fields say that there are more, or
that their counts are partial. A trace's logs are sought a day each way, which the panel says. A group that is a number is no longer drawn as the measure, and CSV disarms a formula after a semicolon.

## Cost
A service's page asks for up to 1,000 endpoints, and a trace looks its id up in two days of index rather than ten minutes.

## Review
A second engineer read the changes and the guard for CSV, and found no fault. They were not run in a browser again.
