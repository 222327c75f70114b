# P06: `recover` without `cluster/` resets the grace and the lifetimes

- **State:** fixed
- **Test:** `accidents::salvage::control::the_last_retention_and_the_settings_come_back_and_a_guess_hides_nothing`

## How it showed

With `cluster/` and `catalog/` lost, the recovered store had the default grace and lifetimes. The command said so, but the guarantees did not.

## Cause

The settings were only in the two copies of the cluster manifest.

## Fix

They are also in each commit's copy and in each checkpoint, and a recovery takes them from there. Only if all of those are lost are they the defaults, which the guarantees now say.

## Cost

About 50 bytes in each of those objects.

## Review

A second engineer lost `cluster/` together with other folders (see L03), and every such store was recovered. For a damaged manifest, see L13.
