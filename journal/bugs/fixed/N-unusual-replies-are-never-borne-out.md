# N: The bucket's own replies of an unusual form can be refused for good

- **State:** fixed
- **Found by:** a tester of the fix of [a gateway's pages](N-a-gateways-page-acknowledges-a-put.md), on real processes. 831e09a does not have it
- **Test:** `an_unusual_reply_waits_for_no_listing_of_other_objects` and `a_tag_that_listings_do_not_show_counts_if_its_object_has_the_listed_time`, which both fail without the fix

## How it showed
- Data files had been copied in with a guessed type, and the link gave 40 kB a second. Every query got a 503.
- No node started behind a proxy that gives its own ETags in headers, and leaves listings as they are.

## Cause
The listing that bears a reply out was a whole page of 1,000 names. It had to end within the wait for that reply's first byte, and each attempt began it anew. And only a listed ETag counted.

## Fix
Only the object's own name is listed, as a prefix, so the order of listings no longer matters either. If the ETags differ, a HEAD that has the reply's ETag and the listed length and time will do (`store/src/authenticity.rs`).
