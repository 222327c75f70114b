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
