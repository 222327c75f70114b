# KN20: A gateway's empty 200 passes for an upload

- **State:** partly fixed
- **Test:** `backend::tests::an_upload_does_not_count_if_its_tag_has_ceased_to_be_its_md5`

[The journal](N-a-gateways-page-acknowledges-a-put.md) had left it: an empty page with an ETag of 32 characters has the bucket's own form. It was never seen.

But a page does not have the MD5 of what was sent. Once a bucket has given that as an ETag, an upload that gets another counts only if a listing bears it out. It costs an MD5 of each upload, computed beside the PUT. The test was not run against the old code.

Where ETags are no MD5s, as under SSE-KMS and on Azure, the two replies are alike, and only reading each write back could tell them apart. That was not built.
