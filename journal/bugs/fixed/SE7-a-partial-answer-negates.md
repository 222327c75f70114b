# SE7: A partial answer negates what it could not read

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `search_layers::a_partial_answer_negates_nothing_that_it_could_not_read`

## How it showed
With `allow_partial` and a lost file of spans, `-in_trace:(status:error)` listed the failed requests too.

## Cause
The list of traces was taken to be whole, though its scan could be partial.

## Fix
A search that negates a relation is never partial: it fails instead.

## Cost
Such a search is not answered while a file that it needs is unreadable.

## Review
A second engineer read how negations within and around relations are noted, and found none that is missed.
