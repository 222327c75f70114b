# SX3: A search in a long attribute takes a node far past its memory

- **State:** fixed
- **Test:** `tests::window::long_texts_never_take_the_window_past_its_budget`

## How it showed
Independent testing found it. `stack:Timeout*` over stack traces of 10 kB took a node of 512 MiB to 1,852 MiB.

## Cause
A build reserved 48 bytes for each row of a field, whatever its length. Bodies had the same fault in blocks of under 1,024 rows. Their size was unknown, and was taken to be small.

## Fix
Each zstd frame states its plain size. So before each row group, a build reserves five times what that group decompresses to and what it already holds. Without room, the file is scanned, as any is that the window cannot hold. The three guesses for fields and for small and large blocks of words are gone.
A limit on the length of fields was turned down, as one more threshold.

## Cost
The pages' headers are read twice. A block that finds no room has been fetched in vain, at most once a second.

## Checks
The test held 54 MB in a window of 4 MiB before the fix. The outside script fails before and holds after.
