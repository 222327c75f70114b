# N: An adoption that is paused past the id window doubles a retry

- **State:** fixed
- **Found by:** the checker, in `--scenario accidents --id-window 0s --id-shards 3 --rate 4000 --seed 6702`
- **Test:** `tests::late_retries::an_adoption_that_was_paused_past_the_window_doubles_no_retry`, in `stratum-ingest`

## How it showed
Two batches of spans had 17 rows for 13, and 664 for 500. Every node had been killed with an upload of theirs under way, and their retries were then stored.
The next leader listed that upload, and was paused for 18 s. When it woke it logged `committed an upload that the catalog lacked`.

## Cause
An adoption asks which of an upload's ids are stored, and commits the other rows under a new name. It ignored the answer's horizon.
The upload was above the commit floor when it was listed, so no later id could have expired then. After the pause, those of one shard in three had. The floor would have refused the upload itself, but the new name was young.

It came with the [id window](../../id-window.md), and is in no release. At the usual window it takes a pause of twelve hours, or lost ids.

## Why nothing had found it
The simulated leaders adopt nothing. And **the checker's `--id-window` was never passed on to its servers,** so its earlier runs "under a window of zero" had the usual one, but for one with a wrapper. This was its first run since that was mended.

## Fix
An upload is not adopted if ids that were stored since it was named may have expired, or been lost.

## Cost
Such an upload waits out the grace as an unknown object, as does any that is below the floor.
