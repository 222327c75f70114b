# TS5: When a rule's state is readable again, an edit has earlier windows judged anew

- **State:** fixed
- **Test:** `tests::edits::an_edit_closes_the_windows_of_a_provisional_state`, and `what_only_the_unreadable_state_could_see_fires_despite_an_edit` beside it

## How it showed
Independent testing had the bucket refuse reads under `alerts/`, and restarted the query node. A burst passed a rule, whose limit was then lowered. Once the state was readable, the burst paged.

## Cause
`take_over_from` goes on from the stored state's last window, and judged all later ones by the rule as it is now, though the provisional state had judged them by the earlier one.

## Fix
The stored state notes those windows (`Verdicts` in `provisional.rs`), up to the first that has gained rows since. It still reads them, but raises only what the provisional state could not see: the silence of a group that it did not know, and a wait for `for` that had begun before it.

If the state is unreadable for over ten minutes, the windows from before that fault are [what is left of TQ8](TQ8-an-outage-has-an-edited-rule-judge-old-windows.md#what-is-left).

## Cost
None.

## Checks
The first test fails on 9b607ce3. The second guards against skipping too much.

## Outcome
[An edit now closes the past](../../alerts-close-the-past.md). A merge takes the closed windows over, so `Verdicts` and its snapshot are gone.
