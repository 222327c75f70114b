# N: Jaeger's tag `1e+21` also finds the text `1e21`

- **State:** fixed
- **Found by:** a tester of the fix of [the tag `1.0`](N-jaegers-tag-finds-another-text.md), as a lead
- **Test:** `jaeger::a_tag_with_an_exponent_finds_the_float_and_no_text_that_is_stored_alike`. It fails on the server of 831e09a

## How it showed
A search for `amount:1e+21` gave traces whose `amount` was the text `1e21`.

## Cause
A trace shows that float as `1e+21`, and it is stored as `1e21`, so both texts are looked for. A scan compares texts, and knows no types.

## Fix
If a tag has such a second spelling, the spans that the scan finds are read, and count only if their value is a float or the very text that was asked for. The search goes on until it has its `limit`.

## Cost
Such a search reads its traces twice, and those that it leaves out once. Others are unchanged.
