# TS5: When a rule's state is readable again, an edit has earlier windows judged anew

- **State:** open
- **Test:** `tests::edits::known_issue_so_does_a_state_that_is_readable_again`

Independent testing had the bucket refuse reads under `alerts/`, and restarted the query node. A burst passed a rule, whose limit was then lowered. Once the state was readable, the burst paged.

**Cause.** `take_over_from` goes on from the stored state's last window, and judges all later ones by the rule as it is now, though the provisional state had judged them by the earlier one.

**What is left to try.** No cure was built. To skip those windows would miss the silent groups that only the stored state knows, and a missed alert is worse. As for [TQ8](TQ8-an-outage-has-an-edited-rule-judge-old-windows.md), the state could keep the earlier limits.
