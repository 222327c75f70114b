# CL2: Python's SDK before 1.45 drops a batch on our 429

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `access::limits::writes_beyond_the_rate_wait_for_it`

## How it showed

Under a tenant's limit, version 1.44 lost batches over HTTP and none over gRPC.

## Cause

It retries only 408 and 5xx.

## Fix

Every passing refusal of an export is a 503. `stratum_exports_refused_total` tells overload from outage. The checker and two tests, which took either status, now take only the 503.

## Evidence

The end-to-end tests fail against the server of c796b1d.

## Review

A second engineer read every path on which an export is refused, and found none that gives a 429. The checker's writes and the changed tests are at least as strict as before.
