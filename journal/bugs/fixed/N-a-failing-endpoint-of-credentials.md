# N: A failing endpoint of credentials stops a node five minutes early

- **State:** fixed
- **Found by:** a tester of c796b1d, by reading
- **Test:** `an_endpoint_that_fails_or_hangs_stops_nothing_while_the_credentials_last`. In the case below a real node gave only 503s without the fix, and only 200s with it.

## How it showed
With temporary credentials that had under five minutes left, every request to the bucket failed while their endpoint did.

## Cause
The S3 client renews them that early, within a request, and gives up the old ones if it cannot.

## Fix
Requests take the credentials that the client last gave, for up to 280 s, while one task asks it again (`store/src/credentials.rs`). A failure is logged.

## Cost
None.

## Review
A second engineer had the endpoint of two real nodes fail, and then hang, for 35 s each. Every write got a 200. With credentials that last 20 s, writes got a 503 once they had expired, and resumed with the endpoint.
