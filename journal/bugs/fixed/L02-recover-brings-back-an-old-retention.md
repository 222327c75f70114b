# L02: `recover` puts an old, shorter retention in force

- **State:** fixed
- **Test:** `accidents::salvage::control::the_last_retention_and_the_settings_come_back_and_a_guess_hides_nothing`

## How it showed

A store was created with 7 days and raised to 90, or shortened by mistake and set back. After `stratum recover` the short retention was in force. Older records were hidden at once, and deleted after the grace.

## Cause

The retention came from the last checkpoint, which a sweep saved up to four minutes late or never, and without a checkpoint from the settings that the store was created with.

## Fix

Every version is copied to `commits/`, with its retention, before it is acknowledged (L09). A recovery believes the highest copy only if nothing else in the bucket knows of a later version: no object's name, mark, checkpoint or lease.
Otherwise it does not guess. It sets ten years, or more if a record needs that, and says to set the retention. A checkpoint's retention is never put in force by itself.

## Cost

That of L09. After a recovery without a current `commits/`, as of a store that only earlier builds have written, nothing expires until an operator sets the retention.

## Review

A second engineer's runs (see L03) all raised the retention from 7 days to 60 and wrote records of 20 days ago. No recovery hid one.
Reading the code showed that a deposed leader's copy could be the only one left, with its retention: see [N-deposed-leaders-copy](N-deposed-leaders-copy.md).
