# FW4: One line of another service stops a limited follower for good

- **State:** fixed
- **Test:** `cli::follow::refusals::a_line_of_a_forbidden_service_is_reported_and_holds_up_no_other`

Found by independent testing. One JSON line named a service that the key may not write. Within 2 s nothing more of any file was stored.

**Cause.** The node refuses such a request whole. The follower repeated every failed request unchanged, and requests count in their order.

**Fix.** A request that fails for what it holds is divided. After the 403 for a service it is halved by service until the forbidden one is alone, whose lines are reported and passed over. A 403 for the key itself is still tried again. A proxy's 413 would have stopped a follower in the same way, so any failure that is neither an outage nor the key's halves the request by line, and gives nothing up.

**Turned down.** To have `/v1/lines` count such lines as rejected. It would weaken the promise that a limited key's request is stored whole or not at all, and would not work with nodes of release 0.2.

**Cost.** A few more round trips for a request with such a line. A load without `--follow` still ends at the 403, with exit code 4. A single line that a proxy always refuses is still tried for ever.

The test and the outside script fail with the command of 040acfe7, and pass now.
