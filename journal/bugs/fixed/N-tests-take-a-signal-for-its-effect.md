# N: Three tests fail when a signal or a count comes a moment late

- **State:** fixed
- **Found by:** repeats of the test suite on 08b98cd, on a machine with a load of 100 to 230
- **Test:** `process::tests::a_child_has_stopped_when_its_pause_returns`, and the three below

## How it showed, and why

| test | what it saw | cause |
|---|---|---|
| `retention::an_ingester_that_was_paused_rejects_nothing_by_the_old_retention` | a 200, for which a paused leader must have answered | SIGSTOP goes to one thread, and the others run on until that one gets a core. The reply's body was not kept, so this was worked out from the code |
| `sql::workers::a_statement_whose_worker_is_paused_starts_again` | the old worker beside the new one | A killed process ends only when it gets a core, and workers have a low priority |
| `access::floods::unfinished_handshakes_on_the_peer_port_make_room_for_new_ones` | no count of a connection that had been closed | A node closes it first, and then counts it |

## Fix
`Node::pause` returns once the node has stopped, for every test that uses it. The second test accepts a worker whose SIGKILL is pending, and the third waits for the count.
The three then passed 60 repeats on the same machine. The server is unchanged.

## Review

A second engineer found each test as strict as before. On real processes, a leader whose main thread was starved of a core gave the 200 in 4 of 9 tries, each time before it had stopped, and with the new retention.
Once the leader had stopped, 60 of 60 tries got the 503.
