# AX12: MCP rounds exact numbers

- **State:** fixed
- **Test:** `excerpt::tests::numbers_keep_every_digit`

## How it showed
Independent testing found it. 1234567890123456.78 became 1234567890123456.8.

## Cause
Rows passed through `serde_json::Value` to be shortened, which holds a float.

## Fix
They are shortened as `Exact`, whose numbers stay the text that they were. The feature `arbitrary_precision` would have changed every user of `Value`.

## Cost
An item is read once more for each level.

## Checks
The test failed before the fix and passes after it, and so does the outside script.
