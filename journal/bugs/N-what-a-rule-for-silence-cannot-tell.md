# N: What a rule for silence cannot tell

- **State:** open
- **Test:** `tests::lateness::known_issue_an_outage_of_writes_that_fails_no_search_pages_a_healthy_service`; `tests::edits::known_issue_a_regrouping_forgets_a_group_that_has_neither_rows_nor_a_label_left`; `tests::edits::known_issue_a_regrouping_from_a_parsed_field_pages_for_replaced_hosts`

## How it showed
These are left by the fixes of [WI8](fixed/WI8-an-outage-pages-healthy-services.md) and [WI3](fixed/WI3-regrouping-forgets-a-dead-service.md).

- If writes fail while searches work, as when every ingester is down, healthy services page as silent.
- If `by` is edited after a silent group's last rows have expired, and none of its labels remains, its alert ends with the notice that it is no longer watched. An alert without labels ends with no notice.
- If the edit drops a field that a step parses or that the silent group lacks, or if the rule had no `by`, other groups that have fallen silent since can fire too. This is what [XD1](fixed/XD1-regrouping-pages-for-replaced-pods.md) leaves.

## Cause
A rule learns of an outage only from its own searches. And only rows can say which new groups an old one has become. A state does not keep the old query, so the rows cannot be picked by what that parsed or filtered.

## What was tried
Nothing was built. Keeping the old group under its old labels would have it fire for ever, since no later row can match those.
