# WT18: Two tests got easier inputs

- **State:** fixed
- **Test:** `suspects::two_short_incidents_are_found_though_the_logs_have_no_traces`, `jaeger::call_graph::tests::a_burst_of_more_spans_than_a_sample_has_is_counted_exactly`, `search_layers::the_calls_of_a_burst_are_counted_and_so_are_those_of_a_quiet_service`

Found by a review of the tests. Each hard case is back beside the easy one.

The exact count of 550,000 calls may be a 504 over HTTP, since a test asserts no timing. So a unit test now demands it, with a deadline of its own.

**Still looser.** Logs without traces must give the same suspects, and a start within the incident. Its first second is not demanded, since sampling may leave the first errors out.

## Outcome
The logs now have fixed times, so the sample is always the same, and one start is demanded.
