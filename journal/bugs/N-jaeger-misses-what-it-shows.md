# N: Jaeger's API finds no service of over 255 bytes, nor a tag of `1e+21`

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `tests::clients::jaegers_api_finds_a_trace_by_what_it_shows_of_it`

## How it showed

A search by the name or the number that a trace showed found nothing.

## Cause

The column `service` is cut at 255 bytes, and the number is stored as `1e21`.

## Fix

A longer name is sought by its start and in the resource. A number with `e+` is sought in both spellings.

## Evidence

It was found by reading. The test was not run on the old code.
