# AC5: One tenant takes every connection, or stops another's batches with stalled exports

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `access::floods::one_tenants_busy_connections_keep_out_no_other`, `access::floods::stalled_exports_make_room_for_another_tenants_large_batch`

## How it showed

4,200 slow exports of one tenant kept everyone else out, and `/ready` too. Sixty stalled ones of 3 MB had every batch of 4 MB from another tenant refused.

## Cause

Only idle and anonymous connections made room. Nothing took memory back from the tenant that had it.

## Fix

A connection that stays busy for 2 s needs one of its tenant's seats, or else can be closed when the port is full. Part of the memory for HTTP/2's streams is kept for tenants that hold little. A tenant that is refused for memory gets a claim, for which one that holds far more gives up its stalled bodies. Its first try is still refused.

## Evidence

The end-to-end tests fail against the server of c796b1d.

## Review

A second engineer found that [a request that can never fit claimed room](N-a-413-keeps-out-another-tenants-exports.md), which is fixed.
