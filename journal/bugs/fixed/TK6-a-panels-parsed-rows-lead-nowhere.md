# TK6: A panel's rows with `parse` lead to no record, and a parsed `time` breaks the dashboard

- **State:** fixed
- **Test:** `web/e2e/panels.test.ts`: "a panel's row with a parsed … leads to its record", for `took`, `time` and `service`

## How it showed
Independent testing found it. Release 0.2 has it too. A click on a row of a panel with a `parse` step gave "This record was not found". With `as time`, the whole dashboard was "This view stopped working".

## Cause
Only Explore asked for `qualify_parsed`. In a panel, parsed fields were hashed into the row's key, and replaced its columns.

## Fix
The one function that sends searches always asks for it, and callers no longer have the choice.

## Cost
None.

## Checks
Each test was seen to fail before the fix. The outside script holds after it.
