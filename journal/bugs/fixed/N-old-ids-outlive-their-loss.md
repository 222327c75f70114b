# N: Ids from before a loss are put back, and records that are sent again are not stored

- **State:** fixed
- **Found by:** random histories of losses and returns, on 08b98cda (seed 623, in 2 of 13 runs)
- **Test:** `accidents::resending::old_ids_that_are_put_back_without_a_checkpoint_vouch_for_no_lost_row`. It was seen to fail with the server of 08b98cda.

## How it showed
A recovery had given up a lost file. Later `ids/` and the checkpoints were put back from a backup that was older than that, and `recover --keep-all` ran again. The lost file's records were sent again, got a plain 200, and were not stored.

## Cause
Without a usable checkpoint, a recovery that found as many rows as the last commit had vouched for every segment of an earlier version than that commit's epochs, whoever wrote it. But the earlier recovery had lacked rows, and only its checkpoint said so.
Likewise a recovery's own copy of a commit named the epochs that it vouched for, and not the times that it excepted.

## Fix
Only the epochs that the copy names count, and a recovery's copy names its losses too (`catalog/src/catalog/vouching.rs`).

## Cost
If both copies of the checkpoint are lost, the segments of leaders before it are forgotten. Their records are then [known by their rows](../N-forgotten-ids-double-retries.md), and the command says so.

## Review
A second engineer ran random histories of losses, returns and recoveries. No record that was sent again was missing afterwards, and no recovery of a sound store forgot an id.
