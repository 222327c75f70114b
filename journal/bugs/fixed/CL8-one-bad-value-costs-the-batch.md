# CL8: One attribute of 1e19 gets a whole batch of Node's refused

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `tests::clients::a_bad_value_costs_only_its_record`, `tests::clients::a_number_that_does_not_fit_its_field_is_kept`

## How it showed

Node's SDK writes every whole number as `intValue`. One of 1e19 got a 400, and the SDK dropped the 99 logs beside it. So did a time in microseconds, and `severityText: 30`. Its NaN, which it writes as `null`, was stored as an empty text.

## Cause

Any value that did not fit its field failed the conversion of the whole request. So did one that was nested too deep in protobuf.

## Fix

Such a number is kept as its digits or as a float, and a lone `"doubleValue": null` is NaN. After any other bad value the request is converted again, a record at a time (`otlp/json_salvage.rs`), a number in place of a text is taken as written, and the records that are still bad are counted in `partial_success`, which quotes the first mistake. A request without one readable record is still a 400.

Three cases in tests demanded the 400 for a good record beside a bad one, or for a value nested too deep. They now demand that exactly the bad record is rejected.

## Evidence

Those three cases passed on c796b1d with the opposite expectation, and the case of 1e19 fails on its server.

## Review

A second engineer sent 4,700 requests in JSON twice each, with one value replaced by an odd one, and ran Node's SDK with 1e19, NaN and a number for a level. No good record was lost.
No end-to-end case was left of JSON that is refused after a good record, so `a_malformed_or_huge_request_stores_nothing` has two again.
