# TF1: The supplied Collector cuts records that fit

- **State:** partly fixed
- **Test:** `go::collector::values::a_log_that_is_too_large_or_too_early_is_stored_and_marked`, `known_issue_bytes_or_control_characters_that_fit_are_cut`
- **Caused by a fix:** CV27

## How it showed
Independent testing found it. An attribute of 800,000 bytes of JSON, which used to be stored whole, was cut and marked.

## Cause
The Collector can measure a map only by writing it out, which puts a backslash before each quote, and writes bytes as base64.

## Fix
The quotes are counted and taken off.

Still open: over 780 KB of bytes, or control characters in a map whose escapes pass 1 MiB, are cut and marked though they would fit.

## Tried and failed
Values were measured as their JSON with each escape as one byte, less a quarter of their base64. That kept these records whole, but had others [dropped](TM1-the-collector-drops-logs-that-it-used-to-cut.md), so it was undone.

## Cost
One more pass over a large record.
