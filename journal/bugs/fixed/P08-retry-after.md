# P08: Python's SDK gives up after 5 s of an outage

- **State:** fixed
- **Test:** `api::tests` asserts the header on every refusal of a starting node

## How it showed
With the bucket back after 7 s, Python's SDK had dropped its batch at 5 s. The documents say that SDKs try for 10 s.

## Cause
Every refusal said `Retry-After: 1`. That SDK obeys it, and tries six times.

## Fix
`Retry-After` and gRPC's `RetryInfo` say 2 s. The SDK then tries at 0, 2, 4, 6 and 8 s, and stops because the next try would pass its deadline of 10 s.

## Cost
A client that obeys the header resumes up to a second later after a refusal.

## Review
A second engineer checked that HTTP, gRPC and the refusal of a stream take the 2 s from one constant. The changed assertion is as strict as it was.
