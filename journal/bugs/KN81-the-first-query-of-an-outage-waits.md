# KN81: In an outage of the bucket, a restarted node's first query takes up to 12 s to fail

- **State:** partly fixed
- **Test:** `accidents::outages::the_first_query_of_a_lasting_outage_does_not_wait_out_its_retries`; open: `known_issue_the_first_query_of_a_new_outage_waits_out_its_retries`

It was a known limit. The bucket's client learnt of an outage only from a read that had used up its retries, though the catalog had long known.

Once no leader has answered for 15 s, the node now has the client probe the bucket. If that is silent too, each read gets one attempt. The test counts attempts, and was seen to fail without the fix.

## Still open
In the first 15 s a read still waits. An outage that will end in a few seconds looks the same until then, and to fail at once would fail the queries that now outlast those.
