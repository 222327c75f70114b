# N: A status, kind or severity with an unknown name is dropped unsaid

- **State:** fixed
- **Test:** `otlp::tests::an_unknown_name_of_an_enum_is_named_in_the_warning` in `stratum-api`

## How it showed
A span sent as JSON with `"status": {"code": "ERROR"}` got a plain 200, and was stored as `UNSET`. OTLP spells it `2` or `STATUS_CODE_ERROR`. `"kind": "SERVER"` and `"severityNumber": "ERROR"` fared alike.

## Cause
An unknown name was read as 0, since a later OTLP may add one. [L06](L06-unknown-fields-acknowledged.md) made only unknown fields known to the sender.

## Fix
The record is still stored, and `partial_success` names the value, with a count of 0.

## Cost
None.

## Review
A second engineer sent `"code": "ERROR"` to real nodes: 646a48f gave a plain 200, and this build names it. The names of the value 0, such as `STATUS_CODE_UNSET`, and a number in quotes get no warning.
The test was not run without the fix.
