# TF1: The supplied Collector cuts records that fit

- **State:** fixed
- **Test:** `otlp::tests::truncation`, `go::collector::sizes::thousands_of_values_that_just_fit_are_not_cut`
- **Caused by a fix:** CV27

## How it showed
Independent testing found it. An attribute of 800,000 bytes of JSON, which used to be stored whole, was cut and marked.

## Cause
The Collector can measure a map only by writing it out, which puts a backslash before each quote, and writes bytes as base64.

## Tried and failed
First the quotes were taken off, which left bytes and control characters. Then all escapes and a quarter of the base64 were. That was less than the protobuf, so other records were [dropped](TM1-the-collector-drops-logs-that-it-used-to-cut.md), and it was undone. Both were estimates, which could err either way.

## Fix
Every measure is now an upper bound, and the least of two counts. One is the JSON and 12 bytes for each value. The other is the flattened keys and values, which have no escapes, and 16 bytes for each. What may not fit by those becomes text, whose size is known, and is cut only if that does not fit.

Of 250 random records of 0.8 to 2 MiB, in fifteen shapes, the former settings dropped 72 and these none. Of the 101 that fit, both cut 22 or 23: the former bytes and control characters, and these lists of thousands of values, and spans within 17% of the limit that have 128 events.

The test of bytes and control characters was a known issue, and so failed with the former settings.

## Still open
Flattening takes the square of the number of values, so a part with over 4,096 has only the first bound, in which escapes and base64 count.
To flatten more would not help the test's record: 16 bytes and a key for each of its 7,000 values pass the limit too. [A bound by `Format`](TT10-the-collector-cuts-beside-small-numbers.md) failed. To undo the cutting would drop larger records whole and unmarked, which is worse.

## Turned down
To let the node cut, which knows the exact size. The Collector's batcher drops a record over its `max_size`, so that would have to rise to 8 MiB or more. nginx at its defaults would then drop ordinary batches, and a narrow link would have eight times as much in flight.

## Cost
Each record's attributes are written out twice, to see whether it is small. Each span's event is measured. In one run each, a log or a span took the Collector as long as before, and a span with one event 124 µs where it took 60.

## Outcome

`transform/size` is deleted, and [the node cuts large records](../../large-records.md) by their exact size.
