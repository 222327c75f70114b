# A name that is both a key and a path is found by either value, and listed under one

- **State:** fixed
- **Test:** `search_fields::a_name_that_is_both_a_key_and_a_path_is_counted_under_each_value_that_finds_it`

## How it showed
Independent testing listed it as a lead. A row has `u.plan` = `flat`, and `u` = `{"plan": "nested"}`. A filter finds it by either, but `/values` listed only `nested`, and after `parse json` only `flat`. Where both were equal, the sidebar counted the row twice.

## Cause
The manual says that a filter tests each place of a name, and `/values` counts each. That took the union of the attributes, the resource and the columns, but only the first value within each of them.

## Fix
`/values` takes the union of the very places and members that a filter tests, and the separate list of sources is gone. The sidebar counts a row once for each value.

`stats`, `sort` and `fields` still take one value, as they do for a name in both maps. The manual now says which.

## Checks
The test fails against the server of 9b607ce3.
