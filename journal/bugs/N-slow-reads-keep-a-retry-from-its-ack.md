# N: Reads of 2 s keep a retry from its ack on a new node

- **State:** open
- **Test:** `known_issue_no_first_try_of_a_retry_gets_through_while_reads_take_2_s` in `stratum-ingest`

Found by a test of the fix of WL1, which caused it by removing the checks that went on between tries. If every read of the bucket takes 2 s, then in a flood of narrow retries none gets through on a node that has not checked it before. [The design](../bounded-retries.md) has the account.
