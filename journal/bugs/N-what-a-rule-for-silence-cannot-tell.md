# N: What a rule for silence cannot tell

- **State:** open
- **Test:** `tests::lateness::known_issue_an_outage_of_writes_that_fails_no_search_pages_a_healthy_service`; `tests::edits::known_issue_a_regrouping_forgets_a_group_that_has_neither_rows_nor_a_label_left`

## How it showed
These are left by the fixes of [WI8](fixed/WI8-an-outage-pages-healthy-services.md) and [WI3](fixed/WI3-regrouping-forgets-a-dead-service.md).

- If writes fail while searches work, as when every ingester is down, healthy services page as silent.
- If `by` is edited after a silent group's last rows have expired, and none of its labels remains, its alert ends with the notice that it is no longer watched. An alert without labels ends with no notice.

## Cause
A rule learns of an outage only from its own searches. And only rows can say which new groups an old one has become.

## What was tried
Nothing was built. Keeping the old group under its old labels would have it fire for ever, since no later row can match those.
