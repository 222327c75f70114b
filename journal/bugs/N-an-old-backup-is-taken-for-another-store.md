# N: After a recovery that lost nearly everything, a backup of `catalog/` is refused with advice that does not help

- **State:** open
- **Test:** none. It was seen once, and has not been reproduced

## How it showed
In a check from outside, seed 56415. `stratum recover --keep-all` had run with `cluster/`, `commits/` and the checkpoints lost too. Then an earlier backup of `catalog/` was put back.
The nodes and `recover` refused it, saying that two stores had been copied into one place, and advised copying each again. Once `catalog/` was deleted, `recover` worked, and every record was there once.

## Cause
Not traced. Presumably the first recovery, which found no manifest, gave the store a new identity.

## Still open
No fix has been tried. The refusal is safe, but should say to move `catalog/` away and run `stratum recover`.
