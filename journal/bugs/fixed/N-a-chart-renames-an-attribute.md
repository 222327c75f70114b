# N: The Chart tab offers a log's `duration_ns` as `duration`

- **State:** fixed
- **Found by:** a tester of 08b98cd
- **Test:** `web/e2e/figures.test.ts`. The tester's script fails on 08b98cd

## How it showed
The sum of a log's attribute `duration_ns` was NULL, and that of an attribute `time` was refused.

## Cause
The menu renamed any field `duration_ns`, and not only the column of spans. In a measure, `time` is the row's own.

## Fix
It renames only the column, and offers `attributes.time`.
