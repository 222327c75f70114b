# SE2: `/api/dependencies` misses or doubles a burst, and invents calls for shared ids

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `search_layers::the_calls_of_a_burst_are_counted_and_so_are_those_of_a_quiet_service`, `a_client_and_a_server_span_with_one_id_are_one_call`, `trace_sample::tests::a_burst_in_a_long_step_is_found_and_its_share_is_measured`

## How it showed
Over a week, 700,000 calls in 45 s were given as none, and in 100 s as 1.47 million. With Zipkin's shared span ids, web was said to call db, and api to call it twice as often as it did.

## Cause
Windows were placed, and their share worked out, as if rows were even within a step of 15 minutes. A child was joined to every service that had a span with its parent's id.

## Fix
A step that a window would cut is counted again in shorter ones, down to a second. `/suspects` takes its windows from the same code. The calls to each service are scaled by the measured share of its own spans, and services that the sample missed are sampled again. Of spans with one id, the server is the parent of the children, and the client is the server's.

## Cost
Counts are cut at the range's own ends, which reads rows there. The join scans the client spans once more. A large range takes up to three samples.

## Review
A second engineer sent 1.3 million spans with a burst of a second, shared ids and quiet services. The small range was exact. In the large one every call was listed, and each service's total was right; the burst of 3,000 was given as 4,025.
