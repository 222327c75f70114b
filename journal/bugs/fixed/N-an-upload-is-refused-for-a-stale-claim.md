# N: A slow export is refused for another tenant's stale claim on memory

- **State:** fixed
- **Found by:** a reviewer of the fix of AC5
- **Test:** `memory::tests::a_slow_upload_is_not_refused_for_an_earlier_shortage`, in `stratum-ingest`

## How it showed
By reading, and in that test, which fails without the fix. For 45 s after one tenant had been refused, another's lone export got a 503 if it took over 2 s and half of the memory for writes, though nobody else wanted any.

## Cause
A [claim](AC5-one-tenant-takes-every-connection.md) did two things for its whole life: it cleared stalled bodies away, and it kept the room free.

## Fix
It clears them away only for 3 s, in which every body that was in its way counts as stalled. After that it only keeps a tenant's *other* requests under half of the memory. A claimant that is refused again claims again.

## Cost
None.
