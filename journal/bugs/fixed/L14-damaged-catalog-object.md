# L14: One damaged object under `catalog/` makes a node loop for ever

- **State:** fixed
- **Test:** `accidents::salvage::control::a_damaged_object_of_the_catalog_is_named_with_its_cure`, `system::damage::tests::only_damage_that_lasts_stops_a_node`

## How it showed

With a table, log object or manifest damaged or missing, a node neither started nor exited, and nothing named `stratum recover`. With the state of the catalog's compactor damaged it served, and stopped taking writes minutes later.

## Cause

Every error of SlateDB's counted as retryable.

## Fix

Errors that SlateDB attributes to its data are counted (`catalog/src/system/damage.rs`). One may be a damaged reply. But after four openings in a row have met one, the next fails for good, and names `stratum recover`:
a starting node exits with 1, and a running one says so in its 503s and tries again after a minute. A compactor that fails so three times in a row logs the same as an error, while the node goes on serving for as long as it can.

Two kinds are known only by the text of the error: a manifest, and a compactor's state, that do not decode. SlateDB 0.18 keeps the type of its errors private, and gives these two the same kinds as its own bugs and a caller's mistakes.
If a later release changed the text, the node would retry as it did before this fix, and destroy nothing. The end-to-end test damages both objects.

## Cost

A network that damages replies in four openings in a row stops a starting node, and rests a running one for a minute.

## Review

A second engineer ran the original case again, and recovered stores whose every object under `catalog/` was damaged (see L03). Both held. Two kinds of damage are known only by the text of SlateDB's errors, and the end-to-end test would show a change of that text.
`stratum verify` on a stopped folder logged errors of SlateDB's about a flush that its own end had cut short. Commands no longer show SlateDB's log (`accidents::salvage::control::commands_on_a_stopped_folder_log_no_errors`).
