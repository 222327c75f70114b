# TC5: A mistake elsewhere in the file of keys gives a new key a 401

- **State:** fixed
- **Test:** `access::keys::an_export_is_told_to_retry_while_a_mistake_keeps_its_key_from_being_loaded`

## How it showed
Independent testing found it. One edit added a key and a misspelt limit. For the minute in which the last good file holds, the key's writes got a 401, on which OTLP clients drop them.

## Cause
`PendingKeys::in_file` took a file that it could not read or parse for an empty one.

## Fix
It gives `None`, which is doubt, and so a 503.

## Cost
None.

## Checks
The tester's script fails before the fix and holds after it. The test was not run without the fix.
