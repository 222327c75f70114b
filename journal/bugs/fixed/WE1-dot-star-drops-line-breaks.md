# WE1: `=~".*"` drops values with a line break

- **State:** fixed
- **Test:** `tests::a_dot_matches_a_line_break_where_it_does_in_loki`

Found by independent testing. Of three lines of Docker's JSON, `log=~".*"` found none, and a rule on `exception_stacktrace=~".+"` never fired.

**Cause.** We followed Loki's manual, in which a dot misses a line break. Its code makes plain tests of simple label filters, and Prometheus's matchers, which its selectors, `drop` and `keep` use, let a dot match anything.

**Fix.** `loki/src/parser/dots.rs` puts `(?s)` before the expression in those cases. That happens once, in the parser, so predicates and stages cannot disagree.

**Cost.** Loki's plain test of `5.*` is "contains 5", which passes `405`. We still match the whole value, and the manual lists the difference. See [the decision](../../logql-by-lokis-source.md).
