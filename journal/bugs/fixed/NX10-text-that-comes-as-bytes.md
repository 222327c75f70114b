# NX10: Text that arrives as bytes is shown as base64, and no word finds it

- **State:** fixed
- **Test:** `rows::as_sent::tests` in `stratum-format`; `inputs::tests::an_otlp_log_without_a_level_is_parsed_and_its_retry_is_known_without_the_parser` in `stratum-api`; `tests::objects::only_journalds_lists_of_bytes_are_text` in `stratum-logparse`

## Cause
All bytes were stored as base64, and journald's lists of bytes as JSON.

## Fix
Bytes that are UTF-8 without odd control characters are stored as text, in bodies, attributes, resources, scopes and events. Ids are made before that, and [the row remembers](../../parsing-at-the-server.md#otlp-a-row-that-remembers-what-was-sent) that they were bytes.

## Cost
Rows that were stored before stay base64 until they expire. A short id whose bytes happen to be printable is shown as text.
