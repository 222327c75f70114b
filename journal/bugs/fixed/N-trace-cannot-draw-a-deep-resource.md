# N: `stratum trace` cannot draw a trace whose resource has a deeply nested attribute

- **State:** fixed
- **Found by:** a tester of 08b98cd
- **Test:** `trace::tests::a_service_is_named_as_in_searches_whatever_else_its_resource_has` in `cli`. The tester's script fails on 08b98cd

## How it showed
With an attribute nested 30 deep it exited with 5. A `service.name` that is a list was shown in OTLP's own JSON. Commit 831e09a had neither fault.

## Cause
It read each whole resource as a JSON value, for which its parser allows 128 levels. OTLP takes four for each map.

## Fix
It reads only the value of `service.name`, and shows it as searches do.
