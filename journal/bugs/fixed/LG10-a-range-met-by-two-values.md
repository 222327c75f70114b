# LG10: A range is met by two different values

- **State:** fixed
- **Test:** `search_fields::filters_sorts_measures_groups_and_values_agree_on_random_rows`, `search_fields::one_member_must_be_within_a_range_in_the_unit_of_its_key`

Independent testing found it. `*:(>=500 AND <600)` found a log with `status` = 200 and `bytes` = 9000. So did `tries:(>=500 AND <600)` the list `[429, 600]`.

**Cause.** Each term in the brackets was compiled alone.

**Fix.** The bounds in one field's brackets are put to one place, or by `MemberTest::Range` to one member, before `stats` and after it. Two separate terms may still match two members, as the manual says.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
