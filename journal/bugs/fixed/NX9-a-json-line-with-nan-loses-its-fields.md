# NX9: A JSON line with `NaN` loses its service, trace and fields

- **State:** fixed
- **Test:** in `stratum-logparse`, `tests::objects::a_value_that_is_no_json_costs_a_line_none_of_its_fields`

## Cause
The parser read strict JSON, and took any other line for text.

## Fix
[A line that fails is mended once](../../lines-that-were-lost-or-misread.md#json-that-is-not-quite-json), and parsed again.

## Cost
Within a list, `NaN` is stored as `"NaN"`.
