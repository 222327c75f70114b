# TF1: The supplied Collector cuts records that fit

- **State:** partly fixed
- **Test:** `go::collector::values::a_log_that_is_too_large_or_too_early_is_stored_and_marked`
- **Caused by a fix:** CV27

## How it showed
Independent testing found it. An attribute of 800,000 bytes of JSON, which used to be stored whole, was cut and marked.

## Cause
The Collector can measure a map only by writing it out, which puts a backslash before each quote, and writes bytes as base64.

## Fix
The quotes are counted and taken off.

Still open: over 780 KB of bytes in an attribute, or as much of control characters in a map, is cut though it would fit. Undoing CV27 would drop every record over 1 MiB whole, which is worse.

## Cost
One more pass over a large record.

## Checks
The tester's script showed it before the fix. The test was written with the fix, and was not run without it.
