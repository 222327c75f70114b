# L15: If the bucket refuses deletes, one failed write stops all writes for good

- **State:** fixed
- **Test:** `simulation::sickness::writes_resume_after_a_failed_one_though_deletes_are_refused` and `a_leader_that_alone_cannot_write_is_replaced_though_it_renews_its_lease`

## How it showed

After 12 s of errors under `catalog/wal/`, on a bucket that refused deletes, the leader stayed read-only for ever. It went on renewing its lease, so the standby never took over.

## Cause

The probe that ends a read-only spell had to write and delete an object, both within 1.5 s.

## Fix

The probe is one PUT of a new name, which may take as long as a write of the catalog; its delete is optional (`catalog/src/leader/room.rs`). A standby probes too once the
leader has been read-only for 10 s, and takes over if it can write and the leader still cannot.

## Cost

A standby tries one PUT of 64 KiB every 10 s while the bucket is full. Where deletes are refused, each spell leaves a probe or two behind.

## Review

A second engineer slowed every PUT to about 2 s, for three nodes alike. Renewals of the lease then time out but land, and the leader calls itself read-only. The lead moved, and in 130 s
129 of 765 answers were stale, against none of 762 at e3ae1b8. The heartbeat now says whether renewals land, and a standby does not depose a leader whose renewals do
(`simulation::sickness::slow_writes_neither_move_the_lead_nor_end_a_write_that_is_under_way`).

With PUTs of about 2.6 s a write of the catalog can time out too. The more patient probe then ended the term, though no node could take the lease in time, and queries were refused.
The leader now stays until its renewals are in time again (`simulation::sickness::a_leader_whose_write_failed_stays_while_writes_are_too_slow_for_a_takeover`), which after such a spell
holds up writes for about 6 s more (computed).
