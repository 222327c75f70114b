# SE1: "Find the cause" under a search drops the logs outside listed traces

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `search_layers::logs_outside_traces_are_compared_under_a_search_of_a_busy_system`

## How it showed
Half of a service's lines turned into one error. Once the selection had over 120,000 rows, `/suspects` named it without a search, and nobody under `level:error`. It had compared 12 health checks.

## Cause
For a quiet service, the traces that its spans named were read in place of the sample.

## Fix
The list adds to the sample. It is made from the service's logs too, and its logs outside any trace get a share of their own.

## Cost
Under a search, up to twice the rows are read, and two more scans made.

## Review
A second engineer read the change, and asked about a quiet service beside 1.3 million spans. Nothing was found.
