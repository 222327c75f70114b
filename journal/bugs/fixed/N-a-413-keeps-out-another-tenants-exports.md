# N: One tenant's 413 keeps out another's large exports for 45 s

- **State:** fixed
- **Found by:** a tester of the fix of AC5
- **Test:** `a_request_that_can_never_fit_claims_no_room`, `a_claim_does_not_keep_out_one_large_request_that_arrives_quickly`

## How it showed

An idle node of 512 MiB refused one tenant's request as too large. Every export of 55 MB from another tenant then got a 503. The server of c796b1d takes them.

## Cause

Every request that found no room gave its tenant a claim, even one that will not come again. And under a claim, a request that needs over half of the memory for writes counted against itself.

## Fix

A request that can never fit makes no claim. A body that has taken under 2 s gives way only for what its tenant's other requests hold. A slower one still does for its own bytes.

## Evidence

The case fails on real nodes before the fix, and passes after it. The unit tests were not run on the old code.
