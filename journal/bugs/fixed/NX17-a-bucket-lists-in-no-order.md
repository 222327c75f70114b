# NX17: A bucket may list in no order, and only by whole folders

- **State:** fixed
- **Found by:** reading what S3 Express documents. Nothing was run on it
- **Test:** `id_segments::tests::a_listing_is_left_early_only_while_it_is_in_order`, `backend::tests::a_bucket_that_lists_only_whole_folders_is_refused_at_the_start`

## Cause
The sweep of `ids/` took the first 4,096 names of a listing for the lowest, so it would have passed over segments. Our other listings are sorted, or read whole.
The check of a reply's authenticity lists one name, and a leader lists from an offset. A bucket that refuses those would have looked like an outage without end.

## Fix
The sweep leaves a listing early only if all that it has read was in order. So a bucket that lists in no order works, at the price of a whole listing for each slice.

A bucket that refuses a prefix without a slash, or an offset, and yet lists the folder, is refused at the start. To work there, each listing from an offset would have to read the whole folder, and that could not have been tried on the real thing.
A probe of the order at the start was rejected: it takes eight more PUTs at every start to be right by more than chance.

## Cost
One more listing when a node starts.
