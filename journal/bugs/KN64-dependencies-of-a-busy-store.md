# KN64: Jaeger's UI cannot show the dependencies of a busy store

- **State:** partly fixed: the [known issues](../../docs/known-issues.md) have what is left
- **Test:** `causes::jaegers_ui_can_search_and_dependencies_are_estimated_only_if_asked`

An independent reading of the journal and the manual listed it. With 12 million spans, a small node gave `/api/dependencies` a 504. Jaeger's UI cannot add `sample=true`.

**Fix.** A node with `--sample-dependencies` makes that the default.

**Turned down.** Falling back on the estimate unasked. That UI would show it as exact, and a rare caller may be missing from it. So without the flag the answer is still exact or refused.

The script that showed the bug starts its node without the flag, and so still gets the 504. It asks for an estimate that nobody chose, which was turned down above. With that one flag added to its node, and nothing else changed, it holds: 12 million spans in 2.3 s. The test was not run against the earlier server, which has no such flag.
