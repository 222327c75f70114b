# SE3: `where` after `stats` is another language

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `search_layers::a_term_keeps_the_same_groups_before_and_after_stats`

## How it showed
After `stats`, `pattern:` knew neither `<_>` nor `↵`, `body:` wanted the whole text, `trace_id:` took no short form, and `code != 200` kept the rows without a code.

## Cause
Groups had a second compiler of terms, and a second evaluator.

## Fix
A term on a text key is compiled by the code that compiles filters, and the scan's evaluator puts it to the keys. The second copy is deleted.

## Cost
What is a mistake before `stats`, such as `level:e*` or `host>5`, is one after it too. So is a wildcard in a number.

## Review
A second engineer put 3,500 random terms before and after `stats`, and ran each answer's SQL. The groups differed only where the term means another field than the key: `time`, and on logs `duration`, which also looks at `duration_ms`.
