# XE10: Many generic types mask the rest of a log, and a pattern runs past its string in a list

- **State:** the first is fixed, and the second is open. 2d182926 has both, and the fixes of WC3 and WC12 stopped short
- **Found by:** independent testing
- **Test:** in `mask`, `a_value_takes_neither_frames_nor_logs_with_padded_levels`; open: `known_issue_a_pattern_runs_past_its_string_within_a_list`

**Types.** A trace of 90 frames with `Task<Card>` lost its end, since each searched all the rest for its close, and so spent the budget. The search now ends at the next such type.

**What is left.** `token=\S+` masks the rest of the list in `{"calls":[{"url":"/x?token=abc","amount":5}]}`. `places::members` does not enter lists, so the list is one value. It would have to give the items without making fields of them. That has not been tried.
