# N: Writes are refused for the bucket's quota when only the catalog has stalled

- **State:** fixed
- **Test:** `simulation::sickness::a_catalog_that_fails_by_itself_is_not_blamed_on_the_quota`

## How it showed

In [a check from outside](../../outside-checks.md), a fault failed only the reads of the catalog's compactor. 39 writes got a 503 that said `the bucket refuses the leader's writes, as it would at its quota`.

## Cause

A leader called itself read-only as soon as a write of its ledger failed, for whatever reason. With the compactor stalled that write times out, though the bucket takes every PUT.

## Fix

After its ledger fails, the leader writes a plain object to see whether there is room. It now calls itself read-only only once that has failed too. Otherwise its term ends, and writes wait for the next.
Renewals of the lease that are only slow get a message of their own.

## Cost

At a real quota the first 503 comes one refused PUT later.

## Review

A second engineer read the change and ran its test. The first case has not been repeated on real nodes.
