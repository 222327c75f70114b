# N: A long list in one record holds its batch up at the Collector

- **State:** fixed
- **Found by:** a tester of the fix of [deep values](../N-the-collector-drops-a-batch-for-one-value.md)
- **Test:** `go::collector::values::a_long_list_holds_no_batch_up`, which fails without the fix

## How it showed
A log with a list of 50,000 numbers was acknowledged after 8 s, and 200 logs with 1,536 numbers each after 2 s. The settings of 08b98cd took 0.04 and 0.2 s. An SDK gives a batch up after 10 s.

## Cause
`transform/depth` flattened every record's values, and `flatten` looks through all the keys that it has made for each new one.

## Fix
It first reads the depth off the record's JSON, and flattens only what has over 16 levels. Those two cases take 0.05 and 0.3 s. Of the 672 batches with deep values, every record was stored, as before.

## Limits
Long lists are still slow in a record that has over 16 levels, or a NaN or an infinity, which has no JSON.
