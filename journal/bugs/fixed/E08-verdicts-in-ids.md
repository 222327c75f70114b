# E08: A block is doubled if part of it has aged out, and what was refused as too old stays refused

- **State:** fixed
- **Test:** `a_retry_stores_what_earlier_attempts_refused_and_nothing_else`, `each_record_is_stored_once_whichever_tries_refuse_it`, `a_commit_may_revise_only_the_receipt_that_it_has_seen`

## How it showed
A block came back in another request after one of its records had become too old, and the other 100 were doubled. And after the retention was raised, a file's old lines could not be loaded if their request had stored any other.

## Cause
A block's id covered each record's verdict, so the same bytes got another id. A request's id did not, so its retry was answered with the old verdict, and stored nothing.

## Fix
No id covers a verdict. The receipt of a request or a block holds the range of times that was stored. A try with rows outside it stores just those, and commits the next revision of the receipt, which the leader checks as a compare and swap.

## Cost
A retry's `partial_success` is now its own verdict, and not that of the first try. Blocks have receipts, of about 10 stored bytes.

## Review
A second engineer had e3ae1b8 refuse half of a request as too old, then upgraded, raised the retention, and sent it twice more, and again after a recovery. Each record was stored once.
