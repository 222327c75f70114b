# L20: An old log object that lands after `recover` stops the store later

- **State:** fixed
- **Test:** `accidents::salvage::writers::writes_of_the_old_log_that_land_after_a_recovery_are_never_read`

## How it showed

The last leader's final PUT under `catalog/wal/` landed after `stratum recover`. When the new log reached that number, the store said "two histories" and took no more writes.

## Cause

The new catalog numbered its log from 1, in the same place.

## Fix

A recovered catalog lives in `catalog/recovered-<version>/`, which an empty object in `catalog/generations/` names (`catalog/src/system/generation.rs`). No path is used twice.

## Cost

One listing before the catalog is opened, so a takeover is a round trip longer. Earlier builds cannot open a store that this one has recovered: they say that it has no catalog.

## Review

A second engineer ran the original case again, and recovered stores twice, also with a `catalog/` from before the first recovery put back (see L03). All held.
