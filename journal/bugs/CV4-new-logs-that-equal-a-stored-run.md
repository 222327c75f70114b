# CV4: New logs that equal a stored run are left out

- **State:** proved impossible
- **Test:** `tests::equal_events_are_acknowledged_no_more_often_than_they_are_stored` in `stratum-ingest`

A reading of the manual listed it. Two writers with one resource log the same lines at the same times, and the second's are left out.

In one history a sender's 200 is lost, and it sends its request again over a new connection. In another, a second writer behind the same Collector sends those same bytes. The node gets the same requests in both, and has given the same replies.
It must store the logs once in the first and twice in the second, so no rule is right in both. A uid, a key or a `service.instance.id` makes the bytes differ.

To keep every match that is not certain would move the error to the first history, which is the common one. The reply counts those matches instead, so they are not acknowledged.
