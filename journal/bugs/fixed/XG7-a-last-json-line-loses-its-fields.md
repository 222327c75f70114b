# XG7: A JSON line of over 128 KiB loses its fields if no line break follows

- **State:** fixed
- **Found by:** independent testing, before any release had it
- **Caused by:** the fix of [XB5](XB5-a-long-json-line-loses-its-service.md)
- **Test:** `logparse::tests::long_lines::an_object_within_the_limit_is_read_whole_with_or_without_a_line_break`

## How it showed

One object of 150 kB was posted or loaded without a final line break. Its body was the raw JSON, and it had no attributes.

## Cause

Any long piece without a line break was taken for the start of a line that is divided, and was stored as text though no other piece came.

## Fix

An object that turns out to have one piece is read as any other line.

## Cost

None. [An array's long element](../XG7-a-long-element-loses-its-service.md) is another fault.
