# N: After a recovery that lost nearly everything, a backup of `catalog/` is refused with advice that does not help

- **State:** fixed
- **Test:** `accidents::salvage::control::a_catalog_from_before_the_identity_was_lost_is_refused_with_its_cure`

## How it showed
In a check from outside, seed 56415. `stratum recover --keep-all` had run with `cluster/`, `commits/` and the checkpoints lost too. Then an earlier backup of `catalog/` was put back.
The nodes and `recover` refused it, saying that two stores had been copied into one place, and advised copying each again. Once `catalog/` was deleted, `recover` worked, and every record was there once.

## Cause
A store's identity is in its manifest, whose two copies are in `cluster/` and `catalog/`. A recovery that finds neither draws a new one. The backup had the old one, as another store's `catalog/` would.

## Fix
The refusal is right: that catalog is out of date, and with the old identity gone, nothing tells it from another store's. The bug was the advice. The message now names this case too, and its cure: move `catalog/` away, and run `stratum recover`.
It says so only where all is of this one store, as in a backup that was made on top of one from before that recovery, since a recovery of two stores' data files would join them.

The test puts the backup in place of the new catalog, and on top of it, as such a backup has it. A node and `stratum recover` must each refuse with that advice, and following it must give every record once.

## Cost
None.
