# N: After `parse json` the sidebar counts a line's own keys, and a click finds nothing

- **State:** fixed
- **Found by:** a tester of the web UI, in Chromium
- **Test:** `evidence::the_sidebars_values_after_a_parse_are_those_that_its_filters_find`. It fails on 831e09a

## How it showed
Logs had the attribute `user`, and `{"attributes":{"user":…}}` in their bodies. The sidebar listed the bodies' values, each of which led to 0 rows.

## Cause
`/values` read its field as a step would, and a filter names stored fields.

## Fix
With `qualify_parsed`, which the web UI sends, `attributes.x` and `resource.x` are the stored ones in `/values`.
