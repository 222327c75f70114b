# N: The image without a store, or with `s3:/bucket`, acknowledges records into the container

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `deployment::the_images_own_store_and_a_url_that_lost_a_slash_are_refused`

## How it showed
Run with the Dockerfile's settings and no `STRATUM_STORE`, a node used `./stratum-data`, which goes with the container. `s3:/bucket` became a folder named `s3:`.

## Cause
The image set no store, and anything without `://` was a folder.

## Fix
The image sets an empty store, which is refused. So is a relative folder with a colon in its first name.

## Cost
Such a folder must be written after `./`.

## Review
A second engineer read the change, and ran the case again on real nodes. It held.
