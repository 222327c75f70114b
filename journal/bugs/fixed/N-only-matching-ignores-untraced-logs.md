# `only_matching` selects no log outside a trace

- **State:** fixed
- **Found by:** a lead of a tester of 79a50df
- **Test:** `evidence::only_matching_selects_logs_outside_traces`

## How it showed
With logs alone, the selection had no traces, and nothing stood out.

## Cause
The selection was a list of trace ids.

## Fix
Each log is also tested against the search as it is read. That is left out if the search has a relation with no rare side.

## Review
A second engineer tried ten shapes of query, and sampled storms, which held.
