# ID3: A narrow link to one registrar stops every large write

- **State:** fixed
- **Test:** `simulation::registrars::a_registrar_that_polls_but_answers_nobody_in_time_is_replaced`

Found by independent testing. With the link to one standby at 30 kB a second, no node acknowledged a batch of 30,000 logs for 93 s.

The leader replaced a registrar only if it stopped polling or refused a connection. It now does so too once a call of its own times out that was sent after another had. A reply to a far smaller call no longer excuses a timeout, so a writer turns to the leader, which then sees for itself.
Such a node gets no shard for a minute, and twice as long each time up to 16, since every trial holds all writes up for about ten seconds. A bucket that stalls look-ups for 7 s has the same effect.

The outside script was broken before, and holds now. The test was not run against the old code.
