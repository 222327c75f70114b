# TO1: After an unrelated purge, a restart fails every rule

- **State:** fixed
- **Test:** `tests::windows::a_purge_fails_only_the_rules_that_read_its_rows_in_a_window_that_was_due`
- **Caused by a fix:** eb217962, for TE5

## How it showed
Independent testing purged one log of `web`, and later stopped the node for 13 s. Rules for other services raised `StratumRuleFailed`, and a `below` alert began late, since the missed windows could trip only `above`.

## Cause
A window that was judged late counted as incomplete if any purge of its tenant and signal had a row at its times.

## Fix
A purge counts only if the rule may read one of its services (`Rule::may_read`). For a first verdict, it must also have been asked for once the window was due.

## Limits
The catalog has only a purge's first and last service, so a rule for a service between them counts as affected. A purge that was still running when a window was due counts as done by then.

## Checks
The outside script failed before and holds now. The test was not run without the fix.
