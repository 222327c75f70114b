# W15: "Find the cause" misses errors that each have a name in them

- **State:** fixed
- **Test:** `tests::errors_that_each_have_a_word_of_their_own_are_found` in `stratum-suspects`

## How it showed
Half of a service's lines became `charge failed for <an address>`, and nothing stood out.

## Cause
Each masked message was an event of its own, and so too rare to pass the test of significance.

## Fix
An error is now also an event of its pattern, merged as `/patterns` merges, and an event of any error at all. The broader event is reported only if narrower ones do not explain most of its traces.
The test on the 46 real faults passes with its limits unchanged.

## Cost
Grouping up to 5,000 error messages for each request.

## Review
A second engineer gave a node errors with four random words each, beside a service that had always logged such errors. It named only the service that had changed, and its evidence found the 150 errors.
For a calm five minutes it named none.
