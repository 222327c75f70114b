# KN64: Jaeger's UI cannot show the dependencies of a busy store

- **State:** fixed
- **Test:** `causes::jaegers_ui_can_search_and_dependencies_are_estimated_only_if_asked`

An independent reading of the journal and the manual listed it. With 12 million spans, a small node gave `/api/dependencies` a 504. Jaeger's UI cannot add `sample=true`.

**Fix.** A node with `--sample-dependencies` makes that the default.

**Turned down.** Falling back on the estimate unasked. That UI would show it as exact, and a rare caller may be missing from it. So without the flag the answer is still exact or refused.

The script that showed the bug starts its node without the flag, and so still gets the 504. The test was not run against the earlier server, which has no such flag.
