# WU8: A retention rule that can never apply is previewed without a warning

- **State:** fixed
- **Test:** `a_rule_is_unreachable_only_if_earlier_ones_take_all_its_rows` in `stratum-model`; `web/e2e/storage.test.ts`

Found by independent testing. After `service:ledger = 20d`, the rule `service:ledger level:error = 90d` matches nothing, so those errors go at 20 days.

**Cause.** The first matching rule decides, and the preview counted only what would be hidden at once.

**Fix.** The preview has `unreachable_rules`, which the page and the command show. It uses the test of selectors that already decides whether a change may shorten anything. That test can miss a rule that only a pattern such as `a*b` covers, but never names one that can match.
