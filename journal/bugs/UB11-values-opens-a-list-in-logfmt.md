# UB11: After `parse logfmt`, `/values` lists members of `ids=[1,2]` that no filter finds

- **State:** open
- **Test:** `known_issue_values_lists_the_members_of_a_list_in_logfmt`

Independent testing stored `batch ids=[1,2]`. After `parse logfmt`, `/values` gave `1` and `2`, and `where ids:"1"` found nothing. After `parse json` the two agree. Release 0.2 has it too.

**Cause,** by reading. `/values` opens any value that is a JSON list, while `Field::members` gives a filter no members for logfmt.

No fix was tried.
