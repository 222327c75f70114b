# N: `search -n` with `stats`, `fields attributes`, and an empty key in `/difference`

- **State:** fixed
- **Test:** `cli::answers::a_limit_holds_for_groups_too`, `search_corners::fields_shows_a_whole_map_unless_a_field_has_its_name`, `search_corners::each_difference_finds_its_rows_though_a_key_is_empty`

Three leads of independent testing.

| it showed | cause | fix |
|---|---|---|
| `stratum search -n 3` printed every group | `/table` limits only rows | The command cuts the groups, and says so |
| `fields attributes` was empty | The name stood only for an attribute of that name | As with any minor column, the whole map is its last place. So `fields resource` still gives an attribute `resource`. The shown SQL needs `json_text` for that |
| `/difference` offered `a.:x` for `{"": "x"}`, which finds nothing | A path cannot end in an empty key | The map that has the key is listed as the value, and that is found |

Each test fails on e4404e80 and passes now.
