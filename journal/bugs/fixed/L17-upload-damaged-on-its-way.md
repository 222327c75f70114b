# L17: A file that is damaged on its way to the bucket is committed

- **State:** fixed
- **Test:** `backend::tests::every_upload_carries_a_digest_for_the_bucket_to_verify` in `store`

## How it showed
A relay flipped one bit of a PUT. The flush was acknowledged, or the merge's sound inputs were deleted, and later queries found the file damaged.

## Cause
Data was sent as `UNSIGNED-PAYLOAD`, with no digest.

## Fix
Every PUT has the SHA-256 of its body in its signature, as the catalog's had, whatever `AWS_UNSIGNED_PAYLOAD` says. The bucket refuses a mismatch, and the PUT is sent again.
Unsigned requests carry it as `x-amz-checksum-sha256`. A CRC would be cheaper, but a store that does not know that header ignores it.

## Cost
One SHA-256 over every byte that is uploaded.

## Review
A second engineer reran the first case, which held for a flush, a merge and the catalog. The bucket was a stand-in that checks digests; no real one was tried.
