# E10: Records beyond a request's 250,000th have no id

- **State:** fixed
- **Test:** `a_request_has_all_its_ids_or_is_refused`

## How it showed
Of 300,000 spans that came again in two halves, the last 50,000 were stored twice.

## Cause
Ids stopped at a limit, so that they would fit in a commit, and the request was acknowledged all the same.

## Fix
A request has all its ids, or gets a 413 that says to send smaller batches. The limit is 1.1 million ids.

## Cost
A request of more records than that, with an identity, used to be taken. A call to the leader may have 96 MiB, not 32.

## Review
A second engineer read the code, and found no record that is stored without its ids. No other case was run.
