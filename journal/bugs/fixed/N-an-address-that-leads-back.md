# N: An advertised address that leads back to the asking node hangs its shuffles

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `a_node_that_two_addresses_lead_to_takes_one_part`

## How it showed
One query node advertised an address that, from another node, was that other node. Every shuffled `GROUP BY` there ran into its deadline.

## Cause
The node accepted its own invitation. Tunnels find a worker by the shuffle's id, so the second worker displaced the first.

## Fix
A node that has a part in a shuffle declines another.

## Cost
None.

## Review
A second engineer read the change, and ran the case again on real nodes. It held.
