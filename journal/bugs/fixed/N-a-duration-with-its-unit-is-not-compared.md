# N: `took>1s` finds nothing where the value is `3s`

- **State:** fixed
- **Test:** `search_corners::a_value_with_its_own_unit_is_compared_and_sorted_as_a_length_of_time`

## How it showed
Go's programs log `took=3.2s`. `| parse logfmt | where took>1s` was an empty 200, and `sort -took` put `900ms` before `3s`. The review of [W05](W05-searches-give-the-wrong-rows.md) noticed the first.

## Cause
A comparison with a duration looked only for bare numbers, under keys that end in a unit, such as `took_ms`.

## Fix
It also reads the field itself as a length of time. One parser reads what is typed and what is stored, so both may be `1m30s`. Sorts order such values by their lengths, of rows and of groups.

Measures still leave them out, and give NULL where there is nothing else: `500m` may as well be half a core, and a sum would mix it with bare numbers.

## Cost
Such a comparison reads one more attribute, and a sort by an attribute has one more key. SQL gains `nanoseconds_text`, so that the statement that is shown gives the same rows.

## Review
A second engineer compared 96 searches over 18 kinds of value with a model and with the SQL that is shown, negated and parsed, before and after compaction. All agreed, and the changed expectations are as strict.
After `stats … by took_ms`, `where took_ms>1s` left out the group `3s`, which is mended (`a_group_whose_key_has_its_own_unit_is_compared_as_its_rows_are`). Under a key without a unit it is still refused: filter before `stats`.
