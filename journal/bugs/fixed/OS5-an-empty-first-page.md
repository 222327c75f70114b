# OS5: An empty first page of a listing keeps a node from starting

- **State:** fixed
- **Test:** `backend::tests::a_listing_bears_a_reply_out_though_its_first_page_is_empty`

Found by independent testing. With ETags of an unusual length, and listings that begin with an empty page and a token, a node took every reply for a gateway's page and never became ready.

A reply of an unknown form counts once a listing has borne it out, and `store/src/authenticity.rs` read only that listing's first page. It now follows the token. No other listing is paged by hand. It costs nothing where the first page has the name.

The test was seen to fail before the fix, and to pass after it.
The script that first showed the bug now holds.
