# N: The catalog's compactor panics if an old `catalog/` is restored under running nodes

- **State:** open
- **Test:** none. It was seen once, and has not been reproduced

## How it showed
In a check from outside, seed 57014. An old backup of `catalog/` was put back while the nodes ran. About 6 s later SlateDB's compactor panicked on one of them: `the stored epoch is lower than the local epoch`.
The node caught that, and ran on. No record was lost, and no answer was wrong.

## Cause
Not traced. By its message, SlateDB takes an epoch that goes back for impossible.

## Still open
No fix has been tried. Stop the nodes before restoring anything.
