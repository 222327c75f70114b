# N: The manifests advertise no address on IPv6

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `an_advertised_address_has_a_host_and_a_port`

## How it showed

With an IPv6 pod address only the leader became ready.

## Cause

`$(POD_IP):4319` has no brackets, and `0.0.0.0` is only IPv4.

## Fix

`--advertise` adds the brackets. The manifests listen on `[::]`, which a machine without IPv6 takes for `0.0.0.0`.

## Evidence

Two nodes that advertise `::1` as the manifests do fail on c796b1d. No Kubernetes was run, nor a kernel without IPv6.
