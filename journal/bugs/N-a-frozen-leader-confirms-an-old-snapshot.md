# N: A leader that was frozen with all its clocks confirms an old snapshot

- **State:** open
- **Test:** `simulation::suspension::known_issue_a_leader_that_was_frozen_with_all_its_clocks_confirms_an_old_snapshot`

## How it showed

In the simulation, as what is left of L08: a leader is stopped together with its wall clock, as a hypervisor may do to a virtual machine.

## Cause

No clock of the machine shows that time has passed, so the lease looks valid for what was left of it.

## Fix

Acks no longer depend on it (L08). For queries, not attempted yet: only a read of the lease for every query would close it, which adds a round trip to the bucket to each.

## Cost

None.

## Still open

If a hypervisor freezes the leader's machine without its wall clock showing it afterwards, and another node takes over, the old leader can answer from its old snapshot, not marked stale, for up to 1.2 s after it wakes (3 s if the bucket was slow). Have the hypervisor set the guest's clock when it resumes it, or stop the node first.
