# N: `parse logfmt` cuts a value at a bracket that is not around its pair

- **State:** fixed
- **Found by:** a tester of 08b98cd
- **Test:** `tests::a_value_ends_with_the_brackets_around_its_pair` in `extract`. The tester's script fails on 08b98cd

## How it showed
In `before=a(b typed=c)d`, `typed` was `c`. Commit 831e09a gave `c)d`.

## Cause
[An earlier fix](N-logfmt-keeps-a-closing-bracket.md) kept one count of open brackets for all kinds, and for the whole line.

## Fix
Only a bracket of the kind that is open ends a value. One that an earlier value left open counts only if that has a pair in it, or ends in a comma. Nodes share no scans with those that read lines the earlier way.

## Review
A second engineer made 4,000 lines of pairs with brackets in their values, inside eight kinds of surroundings. Every value was read as written.
