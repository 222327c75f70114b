# WD12: A search with `a != b` loses its cursor between release 0.3 and a later one

- **State:** fixed
- **Test:** `operation::upgrading::a_cursor_goes_on_in_the_other_release_unless_that_orders_the_rows_otherwise`, end to end

Found by independent testing. Each release refused the other's cursor for `env != dev` with a 410.

**Cause.** The parser adds `env:*` to that test, at the place of the name. `language_version` took a term that is longer than its value for a quoted one, and so this for a quoted wildcard.

**Fix.** That term does not count at level 2. From level 3 it still does, since nodes of 0.4 count it. It costs nothing.
