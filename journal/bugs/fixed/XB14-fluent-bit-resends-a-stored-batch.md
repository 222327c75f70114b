# XB14: Fluent Bit is told to resend a batch that was stored

- **State:** fixed
- **Found by:** independent testing after 2d182926
- **Test:** `inputs::tests::fluent_bit_is_not_made_to_resend_a_batch_of_which_some_is_stored`

## How it showed

A client that resends as Fluent Bit does stored 50 rows for 10 documents, beside one that was dated 2099 or of a forbidden service. Fluent Bit itself was not run.

## Cause

The reply had `errors` for faults that may pass, though the other documents were committed.

## Fix

Fluent Bit gets `errors` only if nothing of the batch was stored.

## Cost

Such a document is given up beside stored ones, as an expired one is. The node counts and logs it.
