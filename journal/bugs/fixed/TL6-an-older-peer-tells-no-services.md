# TL6: A service that only a peer of 0.2 allows gets a 403

- **State:** fixed
- **Test:** `access::pending::tests::a_peer_that_tells_no_services_may_have_widened_a_key`

Independent testing found it. It is what was left of KN5.

**Cause.** Release 0.2 tells only which keys may write, and the untold services were read as none.

**Fix.** They are unknown, so such a write gets a 503, as it does while a peer is silent.

**Cost.** Until 30 s after the last node of 0.2 has gone, a sender with a service that is really forbidden is held up, where it was refused for good. Release 0.2 dropped that sender's batches whole, or stopped its follower, so nothing that worked is held up. A node of 0.2 still gives a 403 for a service that only its peers know.

The script that first showed the bug holds now, beside a real node of 0.2. The test was not run without the fix.
