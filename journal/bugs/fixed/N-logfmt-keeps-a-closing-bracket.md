# N: `parse logfmt` keeps a closing bracket in a value

- **State:** fixed
- **Found by:** a tester of [the fix for coloured keys](N-logfmt-misses-coloured-keys.md)
- **Test:** `tests::a_value_ends_with_the_brackets_around_its_pair`. On 831e09a, `logfmt_field` gives `5}:` for its first line

## How it showed
In `span{took=5}:`, as Rust's `tracing` writes it, the value was no number, so sums left the row out.

## Cause
Only a space ended a value without quotes.

## Fix
So does a bracket that closes one which was open before the pair. A comma within a value still does not, since lists are written so.
