# N: An array in JSON loses its `null` items

- **State:** fixed
- **Found by:** a tester of 08b98cd, as a lead
- **Test:** `otlp::tests::json_in_every_allowed_spelling`. The case below repeats on 08b98cd

## How it showed
An `arrayValue` of `1`, `null` and `3` was stored as `[1,3]`, so the items after the `null` changed places. JavaScript writes a hole in an array so.

## Cause
`null` was taken for an absent field everywhere, also as an item of a list.

## Fix
There it is an empty value, as it is to the Collector.

## Cost
Such a record differs from what an earlier release made of it. So a request that has one, and is stored by one release and retried on the other, can be stored twice.
For that reason half a surrogate pair still becomes three U+FFFD, and not one: no valid text is lost by that.

## Review
A second engineer tried `null` in nested arrays and maps, beside unreadable values, and a million times over. Every item kept its place, or its record was counted as rejected.
