# TY8: In Services, a p95 leads to no spans if the slow ones are time-outs

- **State:** fixed
- **Test:** `web/e2e/figures.test.ts`: "a p95 leads to the spans that timed out after … ms"

## How it showed
Independent testing found it. Release 0.2 has it too. 30 of 100 spans time out just after 5 s. Services shows a p95 of 5.05 s, and a click on it found no span.

## Cause
The link took the estimate for an exact lower bound, though it may be 1% above every span.

## Fix
The link's bound is 1% lower, so it always has the true percentile's span.

## Cost
It also finds spans that are up to 2% faster than the true percentile.

## Checks
The outside script fails before the fix and holds after it. The test was not seen to fail at its assertion.
