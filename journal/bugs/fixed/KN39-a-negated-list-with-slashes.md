# KN39: `-region:eu/us` excludes nothing, and says nothing

- **State:** fixed
- **Test:** `search_fields::a_negated_list_with_slashes_is_refused_unless_values_have_those`

An independent reading of the journal and the manual listed it. It was read as one value.

**Fix.** Names that are joined by `/` or `&` are judged by their form, as `5xx` is. The search is refused if no value of the field has such a sign, and some value is one of the names. So `-type:text/html` is still answered.

**Cost.** Such a term takes up to two more scans for one row, and a purge needs it in quotes. Names that are joined by `-`, `_`, `.` or `:` are still one value, as most values are written so.

The test fails against the server of 040acfe7 and passes now.
