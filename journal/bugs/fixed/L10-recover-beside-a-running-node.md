# L10: `recover` beside a node that was not stopped deletes or doubles records

- **State:** fixed
- **Test:** `accidents::salvage::writers::an_ingester_that_outlives_a_recovery_does_not_store_its_batch_again`

## How it showed

An ingester was paused between an upload and its commit while `stratum recover` ran. Its one request was then stored twice. And a leader that was cut off while it saved a checkpoint later deleted the files that the recovery had made live again.

## Cause

The ingester took the refusal of its commit for proof that its file was not live, and built the batch again. But a recovery keeps any flush that may have been committed. The collector never asked whether its node still led.

## Fix

A recovery skips 2^30 versions, so an ingester can tell that one lies between a refused file and the next. It then builds nothing again, and answers with a 503, whose outcome is unknown. That covers every reason for the refusal.
The collector needs a valid lease before each delete, and so after it has saved its checkpoint.

## Cost

A write that was under way across a recovery gets a 503.

## Review

A second engineer ran both original cases again after the later changes to leases and ids. They held.
