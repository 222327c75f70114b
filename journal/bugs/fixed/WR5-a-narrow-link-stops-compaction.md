# WR5: On a narrow link a merge is uploaded and given up for ever

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `an_upload_on_a_narrow_link_is_not_given_up_while_the_bucket_answers`. It was seen to fail with the fix switched off.

## How it showed
With 1 MB a second for each request, a merge of 25 MB was cut off and begun again without end.

## Cause
A PUT had a fixed time for its size, at 20 MB a second, which was doubled three times.

## Fix
The last attempt goes on for as long as the bucket answers a HEAD, down to 20 kB a second. Later uploads get a time that follows from how long that one took.
The HTTP client does not show how much of a body has left, so an upload's silence cannot be watched as a download's is.

## Cost
The first large upload on a narrow link is still cut off three times. One whose last attempt is on a dead connection is given up late.

## Review
A second engineer tried a link that all uploads share. Those that were cut off [filled it](N-late-uploads-fill-a-shared-link.md).
