# IN18: The supplied Collector empties a deep value that has a NaN

- **State:** fixed
- **Test:** `go::collector::values::a_deep_value_with_a_nan_keeps_its_content`

Found by independent testing. A body or an attribute of 29 levels with a NaN was stored as an empty string. Spans and their events had the same fault.

**Cause.** `transform/depth` replaces such a value by its JSON, and the Collector's JSON of a NaN is empty.

**Fix.** The value is flattened, and its leaves are made strings, before it becomes JSON. OTTL has no loop, so only the first such attribute keeps its key. If there is another, the attributes are flattened to dotted keys.

The test failed before the fix and passes after it. So does the script that first showed the bug.
