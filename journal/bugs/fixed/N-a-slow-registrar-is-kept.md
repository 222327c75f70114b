# N: A registrar that answers just in time is never replaced

- **State:** open
- **Test:** `simulation::registrars::known_issue_a_registrar_that_answers_just_in_time_is_kept`

Independent testing delayed the calls to one registrar by 2.2 s, and it was not replaced within 50 s. The simulation shows the same. Nothing is lost or refused there, but every write waits for each of its calls to that node.

The leader replaces a registrar whose polls stop for 2 s, or [whose calls time out](fixed/ID3-a-narrow-link-to-one-registrar.md) after 3.5 s. Here the polls go the other way and are quick, and no call times out.
A lower timeout would also replace registrars that only wait for the bucket, and each change holds up all writes. The cure is for the leader to ping each registrar, and to compare it with the others, as nodes do with their reads of the bucket. It was not built.
