# TP1: With keys alone, an ingester does not wait for a stopping peer that still serves

- **State:** fixed
- **Test:** `access::audit::with_keys_alone_an_ingester_waits_for_a_peer_that_stops_with_it_and_still_serves`
- **Caused by a fix:** that of TL3

Found by independent testing. Two nodes got SIGTERM together, and the query node served for 8 s more behind its balancer. The event of a purge that it then refused was lost, and it took 23 s to stop.

**Cause.** With keys alone, a node that had no event at that instant told its peers not to wait. That was a second way to stop, made so that an idle node need not wait for a leader. TL3 was its first hole.

**Fix.** That way is deleted. Every node with a trail gives its last answers, stores their events, and only then lets its peers go. The writer needs the cluster's time only if it has events, so an idle node still stops at once.

**Cost.** With keys alone, a leader hands over after its last answers, up to 5 s later, as it does with `--audit`.

The test fails against the server of 46e06746.
