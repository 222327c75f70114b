# N: A server span with its client's id is misplaced, cannot be opened, and is not suspected

- **State:** fixed
- **Found by:** a tester of 08b98cd; for suspects, by reading
- **Test:** `tests::the_suspects_are_the_same_where_clients_and_servers_share_ids` in `suspects`; `waterfall::tests::a_server_span_with_its_clients_id_lies_between_that_and_its_own_calls` in `cli`; `web/src/trace/tree.test.ts` and `web/e2e/figures.test.ts`. The tester's script fails on 08b98cd

## How it showed
Zipkin's libraries give both ends of a call one id. A click on the server's span showed the client's, and the web UI and `stratum trace` drew the server's calls under the client. Suspects dropped one of the two spans.

## Cause
All three knew a span by its id alone. [SE2](SE2-dependencies-miss-bursts.md) had cured that only for the calls between services.

## Fix
A span of the kind SERVER is the child of another span that has its id, and the parent of those that name the id. In the web UI's address a repeated id has a number, and a link from a row names its service.

## Review
A second engineer made a service fail behind two calls with shared ids. Suspects named it alone, and nobody in a healthy stretch.
