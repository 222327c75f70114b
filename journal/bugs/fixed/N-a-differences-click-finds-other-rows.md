# A click on a difference finds other rows than were counted

- **State:** fixed
- **Found by:** a tester of 79a50df
- **Test:** `evidence::a_differences_term_finds_the_rows_that_have_its_value`

## How it showed
A message of 100 rows gave 500 when it was clicked, and "Leave out" hid them all. An attribute named `service.name` or `host.name` matched the resource's value too.

## Cause
The server counted by equality, and the web UI spelt a filter of its own. `body:"…"` is a phrase, and a bare key means either map.

## Fix
Each difference has a `term`, which the server spells and the web UI sends. The exact counts are made by compiling that term.

## Review
A second engineer tried 1,476 random terms and their negations, which were exact. The tests that changed are as strict as before.
