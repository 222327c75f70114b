# AL5: A rule that is moved to another service fires for the old one

- **State:** fixed
- **Test:** `tests::edits::a_rule_that_is_moved_to_another_service_forgets_the_first`

## How it showed
Independent testing of commit 040acfe7. A `below` rule was edited from `service:cart` to `service:pay`, and fired for cart's pods.

## Cause
It remembered groups that its search could no longer find, and took them for silent.

## Fix
After such an edit the new search is asked for the times at which each group last had rows. One that it does not find there is forgotten. If those rows have expired, or the search is refused, the group is kept, unless the query excludes its service by name.

Forgetting all groups at each edit of the query would be AL1 again. Comparing only the `service:` term would miss `env:` and every other filter.

## Cost
A search for each hour in which remembered groups were last seen, once for each edit.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
