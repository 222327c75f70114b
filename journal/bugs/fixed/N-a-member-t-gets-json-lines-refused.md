# N: A member `t` or `Time` gets JSON lines refused

- **State:** fixed
- **Found by:** a tester of the fix of [unread times of JSON](N-json-times-and-numbers-are-misread.md)
- **Test:** `ingest::reading::tests::the_common_layouts_are_read_rightly`, rows "a booking" and "a quote"

## How it showed
Lines such as `{"level":"info","msg":"booked","Time":…}`, with a date next month, were refused. 831e09a stores them.

## Cause
The two names were added for Grafana and others, and were trusted as `@timestamp` is.

## Fix
They are guesses, which are not used if the node would refuse them. [Grafana's own lines](N-an-expired-grafana-file-is-stored-as-todays.md) are known by their other members. The tester's script failed before, and passes.
