# TY4: Jaeger's API does not find a tag of bytes by the value that it shows, if they are text

- **State:** fixed
- **Test:** `search_fields::jaeger_finds_bytes_by_the_base64_that_it_shows`
- **Caused by a fix:** that of NX10. Release 0.2 has it too

## How it showed
Independent testing found it. A span has `kafka.key` as the bytes `order-17`, which are shown as the binary tag `b3JkZXItMTc=`. A search for that value found no trace.

## Cause
Bytes that are text are stored, and so compared, as that text. Jaeger's API shows a span as it was sent.

## Fix
The text that a value spells in base64 is sought too, as a float's other spelling is. The spans' types are then checked in the same way, so a tag that was sent as the text `order-17` does not match.

## Cost
A search for a value that happens to be the base64 of a text reads the spans that it finds once more.

## Limits
Bytes within a list or a map are not sought so.

## Checks
The test fails against the server of 9b607ce3. The outside script holds.
