# L05: Long span names make a rollup that cannot be read

- **State:** fixed
- **Test:** `tests::limits::long_span_names` in `compact`, and `tests::undecodable` in `query`

## How it showed
With 2,100 span names of 42 kB, every count of the tenant's spans failed with a 503, and compactors derived the same rollup again and again.

## Cause
Blocks were cut by their cells alone, while readers decode at most 64 MiB of names. A query fell back on rows if a rollup's checksum was wrong, but not if a block failed to decode.

## Fix
- A block also ends at 1 MiB of names.
- A compactor decodes every index, rollup and summary that it has made before it uploads it. One that cannot be read fails the job, which is tried again smaller.
- A query sends no counts from rollups until all its blocks have decoded. If one does not, rows answer, and the rollup is derived again. That mends the rollups that exist.

## Cost
Each derived object is decoded once more when it is written. A query whose partial counts pass 2 MiB decodes its remaining blocks twice.

## Review
A second engineer reran the first case, and served a store with such a rollup from e3ae1b8: counts were right at once, and the rollup was derived again.
Names of 900 kB were counted rightly too. `long_span_names` fails without the limit on a block's names.
