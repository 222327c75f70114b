# LG9: SQL refuses a percentile beside a distinct count

- **State:** fixed
- **Test:** `search_ratios::sql_gives_a_percentile_beside_a_distinct_count`

Independent testing found it. A grouped statement with both got a 400, "column types must match schema types". Release 0.1 answered it.

**Cause.** The merger of percentiles fills the other measures with empty states. `empty_states` took any state that is never NULL for a count, which only a comment claimed. That of a distinct count is a list.

**Fix.** It goes by the state's type, gives empty lists, and asserts that there is no third kind.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
