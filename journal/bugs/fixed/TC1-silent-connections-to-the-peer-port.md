# TC1: Silent connections to the peer port take every descriptor

- **State:** fixed
- **Test:** `access::floods::silent_connections_to_the_peer_port_leave_descriptors_for_the_rest`

## How it showed
Independent testing found it. With a limit of 4,096 open files, 4,500 connections that sent nothing stopped writes and `/ready`.

## Cause
The clients' ports are bounded by a quarter of the descriptors. The peer port kept the default of 16,384, and its limit on handshakes counts only connections that have sent a byte.

## Fix
It is bounded by a quarter too. The oldest silent connection then makes way.

## Cost
None.

## Checks
The tester's script fails before the fix and holds after it. The test was not run without the fix.
