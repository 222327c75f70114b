# W06: Stale answers come without a warning

- **State:** fixed
- **Test:** `cli::answers::every_command_and_route_says_that_it_is_stale`; `web/e2e/cuts.test.ts`

## How it showed
On a node that was cut off, `stratum trace` printed a trace without the span that failed, or said that there was none. `/api/dependencies` gave old counts without `Stratum-Stale`. The web UI said that no span of a trace was stored.

## Cause
Each command had to look at the flag itself, and the client dropped the headers in which Jaeger's routes carry it. In the server, a query that names a snapshot asks no leader and so is never stale, and `/api/dependencies` took its flag from such a second query.

## Fix
One place in each of the three. The engine, which is cloned for each request, remembers that a snapshot was stale, and says so of every later answer from it in that request. The command line's `Client` warns
for any reply that has the header or the field, a 404 too. The web UI's `request` hands the header on with answers and failures.

## Cost
The command line parses each answer twice.

## Review
A second engineer read the command line's client and the web UI's `request` for a way round the warning, and found none. No node was cut off for this.
