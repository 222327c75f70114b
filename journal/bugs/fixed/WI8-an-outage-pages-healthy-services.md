# WI8: An outage of the bucket pages every healthy service as silent

- **State:** fixed
- **Test:** `tests::lateness::after_an_outage_a_rule_for_silence_waits_for_retries_and_no_longer`, the two after it, and `tests::field_simulation`

## How it showed
Independent testing of commit 2d182926. After an outage of 50 s, a rule for silence paged for six services that had sent through the Collector without a gap.

## Cause
The missed windows were evaluated as soon as a search worked, before the senders had retried.

## Fix
After failed searches, or a start with overdue windows, a window that would page by `below` or `no_data` is retried for as long as the outage lasted, up to 30 s. See [the decision](../../alerts-late-records-correct.md).

## Cost
A true page for silence comes up to 30 s later after an outage. An outage in which no search failed and no query node restarted is not noticed.

## Checks
The test failed before the fix. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
