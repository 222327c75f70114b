# N: After an upgrade, one node goes on numbering snapshots in its own way

- **State:** fixed
- **Found by:** a tester of the fix of [numbers that fall back](N-numbers-fall-back-under-an-old-leader.md), on real processes. 831e09a does not have it
- **Test:** `a_newer_leader_that_has_no_numbering_is_followed_in_that_too`. On real nodes the case failed without the fix, and holds with it

## How it showed
A new leader skipped numbers and was killed, and a standby of c796b1d led until it was upgraded too. From then on a query node and the rest refused each other's `snapshot` numbers, with a 400 or a 410, until it was restarted.

## Cause
The query node kept its numbering under any head that had none. But the next leader had started under the old one, so it had none either.

## Fix
A node keeps its numbering only under heads that the old release wrote, which lack `former_ids_before` (`State::follow`). A leader that takes over from that release sets the field in its first version.

## Limits
In that case its numbers fall back once, when that leader takes over, and a tail on it gets a 400. That is still within the upgrade.
