# UB11: After `parse logfmt`, `/values` lists members of `ids=[1,2]` that no filter finds

- **State:** fixed
- **Test:** `search_corners::values_lists_only_what_a_filter_finds_after_logfmt`

Independent testing stored `batch ids=[1,2]`. After `parse logfmt`, `/values` gave `1` and `2`, and `where ids:"1"` found nothing. After `parse json` the two agree. Release 0.2 has it too.

**Cause,** by reading. `/values` opens any value that is a JSON list, while `Field::members` gives a filter no members for logfmt.

No fix was tried.

## Outcome
One name can be a text in one row's logfmt and a list in another's attributes, so a test of the field was not enough. The scan says for each value whether a filter would open it. Opening logfmt's lists for filters too was turned down: `x=[5]` would have become `5` in `stats` and `fields`.
