# N: `stratum trace` takes an attribute for a span's status, and a link for its parent

- **State:** fixed
- **Found by:** a tester of the commands, on real processes
- **Test:** `cli::answers::a_waterfall_has_the_stored_statuses_and_parents_and_says_what_it_lacks`. It fails on 831e09a

## How it showed
A failed span with the attribute `otel.status_code=OK` was drawn as sound, and the reverse. A root was drawn below the span that it linked to. A span whose parent was missing passed for a root, unsaid.

## Cause
The command read Jaeger's old format, which mixes fields with tags and parents with links.

## Fix
It reads version 3, as the web UI does, and warns of missing parents.
