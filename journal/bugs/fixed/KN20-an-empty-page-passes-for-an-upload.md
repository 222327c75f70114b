# KN20: A gateway's empty 200 passes for an upload

- **State:** fixed
- **Test:** `backend::tests::an_upload_does_not_count_if_its_tag_has_ceased_to_be_its_md5`, `where_tags_are_no_md5s_an_empty_page_does_not_count_as_an_upload`

[The journal](N-a-gateways-page-acknowledges-a-put.md) had left it: an empty page with an ETag of 32 characters has the bucket's own form. It was never seen.

## Fix
A page knows nothing of what was sent. So an upload counts only on one of three signs:

- its ETag is its MD5;
- its reply names its encryption or its generation, as those of SSE-KMS, Azure and GCS do;
- a listing shows the object.

The first fix demanded an MD5 only of a bucket that had given one before, which left out those that never do. That state is gone. The tests were not run without the fix.

## Cost
An MD5 of each upload, computed beside the PUT. A store with none of the first two signs gets a listing after every PUT. The stand-in's ETags are no MD5s, so it now answers as under SSE-KMS, and so do the servers of the unit tests.
