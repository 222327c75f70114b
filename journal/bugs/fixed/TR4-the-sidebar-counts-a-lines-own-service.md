# TR4: After `parse json`, the sidebar counts a line's own `service`, and a click finds nothing

- **State:** fixed
- **Test:** `evidence::the_sidebars_values_after_a_parse_are_those_that_its_filters_find`

Found by independent testing. Logs of `ingress` had a key `service` in their JSON. The sidebar listed `cart 1,000`, and a click showed no logs. Release 0.2 has it too.

**Cause.** [The earlier fix](N-the-sidebar-counts-a-lines-own-keys.md) took the stored field for keys of maps, but not for columns. A click's filter names the stored column.

**Fix.** Under `qualify_parsed`, `/values` counts the stored column too. Completions are as they were, since they send no steps.

The test fails against the server of 46e06746.
