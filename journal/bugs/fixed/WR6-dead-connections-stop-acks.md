# WR6: Acks stop for 11 s if the leader's connections die in silence

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `a_write_on_a_connection_that_has_died_in_silence_is_sent_over_a_new_one`. It was seen to fail with the fix switched off.

## How it showed
A proxy stopped passing bytes on the leader's open connections, while new ones worked. The cluster acknowledged nothing for over 10 s.

## Cause
The ledger's PUT waited on its one connection until the write timed out, and the term ended.

## Fix
A request of the catalog that has no reply after 750 ms or twice the last round trip is sent again over a new connection. The first reply counts. If the new connection wins, the pool is replaced.
A conditional PUT that is refused waits for its twin, which may be the cause.

## Cost
A slow request is sent twice, and `stratum_store_hedges_total` counts it. The catalog's replies are read whole before they are passed on.

## Review
A second engineer held back conditional PUTs and their replies for 2.5 s, so that twins refused each other. No term ended, and counts were exact. Twins of data uploads [filled a shared link](N-late-uploads-fill-a-shared-link.md).
