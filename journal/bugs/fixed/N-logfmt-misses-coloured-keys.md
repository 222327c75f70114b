# N: `parse logfmt` misses coloured keys

- **State:** fixed
- **Found by:** a tester of 831e09a, on real processes
- **Test:** `tests::a_key_is_found_whatever_its_colours_and_only_whole`. The tester's script fails on 831e09a

## How it showed
In the coloured lines of `tracing`, zerolog and logrus it found no key, so sums left those rows out. It took `db/took=9` for `took`.

## Cause
The `m` that ends a colour code counted as part of a longer key, and a slash did not.

## Fix
Colour codes are dropped first. `/` and `@` continue a key, as they do in a search's names.

## Review
A second engineer tried 19 forms of line, and nodes of earlier releases beside a new one. The colours held, but [831e09a's readings got into the answer](N-old-and-new-nodes-mix-their-readings.md).
