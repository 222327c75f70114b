# CV30: Stale answers of Jaeger's API look whole

- **State:** no bug
- **Test:** `cli::answers::every_command_and_route_says_that_it_is_stale`, `cli::answers::a_stale_list_of_version_3_says_so_in_a_header`

An independent reading of the journal and the manual listed it. A node that was cut off said "trace not found" of an acknowledged trace. Version 3 and the lists were marked only in a header, which no UI shows.

**Fix.** A stale node that finds no trace, by id or by a search, answers with a 503. A trace of version 3 has `@jaeger@warnings`, unless it was asked for raw. The older lists and the dependencies have a warning in `errors`, beside their data.

**Left.** Version 3's lists and summaries have only the header, since their schemas have no place for more. Whether Jaeger's UI shows `errors` beside a list was not tried.

**Tried and failed.** Version 3's list of services was made to wait for the leader, as Flight SQL does. A node that was cut off then gave a 503 after 15 s, where it now gives the list at once. That breaks the promise that such a node answers from its last snapshot, and Jaeger's UI cannot search without the list. By reading, it would be refused for as long as clocks disagree too.
What is left is a made-up service that carries the warning, which would mislead programs. At the default `--stale-limit`, a cut-off node's list lacks only what was first seen in the last 45 s.

**Cost.** An empty search on a stale node is now an error.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.

## Outcome
What is left is within the promised freshness, and stated in the manual. The test now asserts the list and its header.
