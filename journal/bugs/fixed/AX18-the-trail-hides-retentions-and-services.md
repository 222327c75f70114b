# AX18: The trail hides the new retention, and most names of services

- **State:** fixed
- **Test:** `redact::tests::the_shape_stays_and_the_values_go`

## How it showed
Independent testing found it. `1month`, `2weeks`, `1000d` and the services of a list were each a `?`.

## Cause
The trail had its own list of units, and kept one word after `service:`.

## Fix
A length is what the retention's own parser takes, if it has at most five digits. A list of services is kept if it is only names with commas or `OR`, so a subquery's values are still masked.

## Cost
None.

## Checks
The test failed before the fix and passes after it, and so does the outside script.
