# N: Beside an attribute, a `CASE` makes texts of numbers

- **State:** fixed
- **Found by:** a tester of 831e09a
- **Test:** `sql::scripts::case_types`, which was seen to fail on the server of 831e09a

## How it showed
`max(CASE WHEN level = 'ERROR' THEN attributes['ms'] ELSE 0 END)` was `"99"` where the greatest was 1200. A `UNION` of the same sorted as text too.

## Cause
In `CASE` and `UNION` DataFusion prefers text, though everywhere else the text is read as a number.

## Fix
Both are refused by name, as PostgreSQL refuses them (`sql::dialect::planned_types`, `set_operations`). To read the text as a number would be a guess, since people also write a count beside a name.
A quoted literal is treated as before.

## Cost
The engine's fuzzer, whose reference is DataFusion, now allows this refusal too.

## Review
A second engineer found nothing newly refused that PostgreSQL answers. The fuzzer's new allowance matches only this refusal, whose reference was the wrong answer.
