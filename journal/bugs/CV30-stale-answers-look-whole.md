# CV30: Stale answers of Jaeger's API look whole

- **State:** partly fixed
- **Test:** `cli::answers::every_command_and_route_says_that_it_is_stale`, `cli::answers::known_issue_a_stale_list_of_version_3_looks_whole`

An independent reading of the journal and the manual listed it. A node that was cut off said "trace not found" of an acknowledged trace. Version 3 and the lists were marked only in a header, which no UI shows.

**Fix.** A stale node that finds no trace, by id or by a search, answers with a 503. A trace of version 3 has `@jaeger@warnings`, unless it was asked for raw. The older lists and the dependencies have a warning in `errors`, beside their data.

**Left.** Version 3's lists and summaries have only the header, since their schemas have no place for more. Whether Jaeger's UI shows `errors` beside a list was not tried.
Refusing the lists would leave that UI unable to search at all during an outage, and a made-up service that carries the warning would mislead programs.

**Cost.** An empty search on a stale node is now an error.

The test fails against the server of 040acfe7 and passes now, and the script that first showed the bug holds.
