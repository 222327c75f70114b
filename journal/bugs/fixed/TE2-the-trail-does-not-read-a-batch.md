# TE2: The trail does not read an MCP batch

- **State:** fixed
- **Test:** `access::audit::the_event_of_a_batch_of_calls_has_what_each_asked`
- **Caused by a fix:** AX16

## How it showed
Independent testing found it. `--asked-for` missed values with JSON escapes that were sent in a batch, and any search after the first 40 KiB.

## Cause
The trail read a body that is a list as plain text, since no route had taken a list of requests.

## Fix
It reads each message of a batch. A batch that is longer than an event's text is refused.

## Cost
A batch is one event, with the range of its first search that states one.

## Checks
The tester's script showed it before the fix, and holds after it. The test was written with the fix, and was not run without it.
