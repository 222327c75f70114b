# N: A gateway's page passes for a stored upload, or for a damaged object

- **State:** fixed
- **Found by:** a tester of 831e09a, on real processes with nginx. The part about reads was a lead.
- **Test:** `a_gateways_page_is_neither_an_object_nor_a_listing`, `a_reply_of_an_unusual_form_counts_once_a_listing_has_borne_one_out`, and the checker's fault `gateway-pages`, under which 831e09a broke its promises

## How it showed
nginx with `error_page 502 503 504 =200 /maintenance.html` answers a PUT that it could not pass on with a 200 and the page's ETag. Acknowledged logs were lost, and the catalog named a table that was never written.
For reads, a page that was not HTML got the lease and data files reported as damaged.

## Cause
[The first cure of pages](N-a-maintenance-page-doubles-retries.md) knew one bad case: HTML in reply to a read.

## Fix
A reply now needs a sign that it is the bucket's. That to a PUT has no body, and that to a listing or a deletion reads as one (`store/src/absence.rs`).
And a reply about an object must have a form that the bucket is known to give: its content type and the length of its ETag (`store/src/authenticity.rs`). S3's form is known from the start, and any other once a listing has borne one reply out.

## Cost
A store that guesses types, or has other ETags than MD5s, gets one more listing for each such form and client in a process. An object that was copied in as `text/html` can be read again.

## Limits
A page that is served as plain bytes with an ETag of 32 characters has the bucket's own form. Reads take it for damage. Writes take it for success only if it is empty too.

## Review
A second engineer killed and paused nodes under load behind nginx, with a page of HTML and an empty one, and lost nothing. It served moto, SeaweedFS, and Ceph 16 behind a proxy that unquotes `If-Match`, and on each a copy with guessed types and multipart uploads. No real cloud was tried.
It had missed [pages that ignore ranges](N-a-page-without-ranges-doubles-retries.md) and [a page's 416](N-a-pages-416-passes-for-damage.md), and [could refuse the bucket's own replies](N-unusual-replies-are-never-borne-out.md).
