# N: After `recover`, a retry doubles a record that only one of two tries accepted

- **State:** fixed
- **Test:** `simulation::seeds::the_invariants_hold_across_recoveries_whatever_else_is_lost` (seed 14)

## How it showed
In the simulation. The first try of a request was uploaded and never committed. By the second, one of its records was too old. The recovery kept that record from the first file, and a third try stored it again.

## Cause
Each file has its own receipt for the request, and only the later of the two counted.

## Fix
The receipt of a file that may not have been committed is united with the one that is stored, by the rule that a commit uses. For that a flushed file now records which times each request accepted, if it refused any record.

## Cost
About 20 bytes of lineage for such a request, in a field that earlier releases skip.

## Review
A second engineer read the oracle that found it. It has not been tried with real nodes.
