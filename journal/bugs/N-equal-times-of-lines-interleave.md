# Lines of one time interleave across requests

- **State:** fixed for `/api/v1/lines`. For two runs of `stratum ingest` it is a rule
- **Test:** `inputs::tests::lines_of_one_time_keep_their_order_across_requests` in `stratum-api`

Two requests to `/api/v1/lines`, each with three lines of the same time (a, b, c and then d, e, f), were shown as a, d, b, e, c, f.

The parser stored a text's equal times a nanosecond apart, and counted from zero for each request. Time sorts before the order of arrival.

The route now leaves times alone, as the other inputs do. No release had it, so no retry crosses the change. `stratum ingest` has always promised to store them a nanosecond apart, and one run knows nothing of
another. So it orders the lines of one file or pipe, and not those of two.
