# N: Jaeger's API does not find a float or a long service as it shows them

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `tests::clients::jaegers_api_finds_a_trace_by_what_it_shows_of_it`, `jaeger::a_long_service_and_a_float_are_found_as_a_trace_shows_them`, `durations_read_as_in_go`

## How it showed
A search for the tag `1e+21`, or for a service of 300 bytes, was empty. `minDuration=.5s` was a 400.

## Cause
The stored text is `1e21`, the column has only 255 bytes of a service, and durations were not read as Go reads them.

## Fix
A float is also looked for as it is stored. A long name is looked for by its start and in the resource. Durations are read as searches read them.

## Cost
None.

## Review
A second engineer read the change, and ran the case again on real nodes. It held.
