# AC2: A node that once led alone, and is cut off, stays ready and refuses every write

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `a_node_that_led_alone_and_is_still_cut_off_is_not_ready`, `an_advertised_address_has_a_host_and_a_port`

## How it showed

Two nodes lost each other's peer port. The one that resigned answered `/ready` with 200 for as long as the fault lasted.

## Cause

It believed the lease only once some peer had failed to answer, and after leading alone it knew no peer.

## Fix

A node that has lost its leader also asks the lease's holder. If that does not answer while the lease is being renewed, the node is cut off, whatever its peers say. `--advertise` must be a host and a port.

On a folder nothing renews a lease. There an answered challenge, or a new version in its file, shows that the holder is alive (`clients::a_node_of_a_folder_that_is_cut_off_is_not_ready`).

## Evidence

The same partition fails on the server of c796b1d. The simulated test was not run on the old code.

## Review

A second engineer found that the first fix [took 9 s or more](N-nodes-that-are-cut-off-together-stay-ready.md), and had widened the promise of 5 s to match. The promise is back.
