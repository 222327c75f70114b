# LogQL by Loki's source

**The problem.** Our LogQL and the evaluator that tests it were both written from Loki's manual, so they agreed in thousands of random queries and were wrong together. An independent test read Loki's source and found fourteen faults ([WE1](bugs/fixed/WE1-dot-star-drops-line-breaks.md) and those after it). The source is now the reference. The evaluator was corrected from it too, and no longer skips broken JSON or repeated keys as unspecified. Loki was still not run.

## Line breaks

| option | outcome |
|---|---|
| Three special forms, in both the stages and the predicates | Two definitions, and it misses `text.*`, choices and `(?i)` |
| A dot always matches a line break | The simplest, but `.*(a|b).*` would count stack traces that Loki does not |
| **The parser puts `(?s)` before what Loki would simplify** | Chosen. Nothing after the parser knows of it |

A wrong guess was that selectors were right as they stood. They use Prometheus's matchers, in which a dot matches anything.

Loki's simplifier also forgets the anchors of `5.*`, so that it passes `405`. We did not copy that. It depends on how Go's parser factors an expression, by which `err|error` becomes "contains", and nobody writes a rule that wants it. The manual lists the difference.

## Parsers that stop early

Whether a cut line fails a query depends on the labels that Loki asks its parsers for. A range is scanned with up to two tasks, one for the series and one for the value. If each worked out its own needs, one could stop where the other reads on, and they would disagree about a row. So the needs belong to the range, and both tasks carry them.

## Derived labels

| option | outcome |
|---|---|
| Hide what the node parsed | Loki's answer exactly, but `| order="5"` works today and is documented |
| Keep it only under a `by` on the range itself | `count by (order) (count_over_time(…))` would silently become one series |
| **Keep it where any function or operator around the range names it** | Chosen |

The mark in `_types` goes by a key's place among all the keys, so telling a derived label takes the whole map. A count first asks whether any selected log came by another route than Loki's. Queries of pushed logs thus read the columns that they did. Neither cost was measured.

## Mixed releases

A task's meaning has changed. Scans and shuffles are the only routes between nodes that carry one, and both name `STATES_VERSION`, which this release raises. A task also has a new field, which the last release refuses. A forwarded request is answered whole by one node, and rules and their shared answers are searches.
