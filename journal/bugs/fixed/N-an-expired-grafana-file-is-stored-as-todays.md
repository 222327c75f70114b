# N: An expired file of Grafana's JSON is stored as today's

- **State:** fixed
- **Found by:** a tester of 08b98cd
- **Test:** the row "Grafana, expired" of `ingest::reading::tests::the_common_layouts_are_read_rightly`, which was seen to fail without the fix

## How it showed
Lines from before the retention got the time of their arrival. The command counted them, and exited with 0. The same lines in Grafana's logfmt are refused.

## Cause
A member `t` [may be a program's own date](N-a-member-t-gets-json-lines-refused.md), so it is not used if the node would refuse it.

## Fix
Beside `level`, `logger` and `msg`, a `t` that is spelt out is Grafana's, and is obeyed.
