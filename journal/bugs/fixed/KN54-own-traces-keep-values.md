# KN54: Stratum's own traces keep the values that a search asked for

- **State:** fixed
- **Test:** `own_traces::no_span_keeps_a_value_that_was_asked_for`

## How it showed
Independent testing found it. Card numbers in a search and in SQL were stored in the node's spans.

## Cause
The spans of a query and of its scans had the raw text, and a failed one the error's message, where the slow-query log masks both.

## Fix
All three go through the slow-query log's own two functions. A query that has no SQL, such as Jaeger's search with its tags, has no text.

## Cost
A trace no longer says which value was slow to find.

## Checks
The test failed before the fix and passes after it, and so does the outside script.
