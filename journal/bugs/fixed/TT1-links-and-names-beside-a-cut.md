# TT1: The supplied Collector drops a large span beside small links or names

- **State:** fixed
- **Test:** `otlp::tests::truncation`, `go::collector::sizes::a_span_whose_link_is_too_large_is_stored`

Found by independent testing. A span of over 1 MiB was cut, and then dropped all the same, if it had 128 links or events' names of 200 bytes, or 20,000 small events. Release 0.2 dropped those too.

**Cause.** `transform/size` filled the record to the brim, and kept only 128 bytes for each link and each later event. It cannot measure links, and sees an event's name only in its turn.

**Fix.** A first pass sums the events' names and attributes, so nothing is guessed for them. If the names alone do not fit, the span's name and its status's message are cut to 64 KiB, and the events' names share half of the room. Events that are too many even for that, from about 28,000, are left out, and counted as dropped ones. The span is marked.
Links get 1 KiB for each of the first 128, which is as many as an SDK sends by default, and 128 bytes for further ones, up to half of the record.

Of 300 random spans of 0.3 to 2.5 MB, the former settings dropped 49 and these none. Of the 120 that fit, they cut 37 and 24, the smallest of which took 600 and 820 KB. The script that first showed the bug now holds, and the test fails with the former settings.

A first form used `clear(events)`, at which the Collector panics. That test caught it.

**No fix exists for links.** In Collector 0.165 a statement can count a span's links, or delete them all, and no function reads one. So two spans with equally many links look the same, though one fits and one does not. To delete the links of every span would lose more.

**Cost.** A span with 128 links is cut from 128 KiB below the limit.

## Outcome

`transform/size` is deleted, and [the node cuts large records](../../large-records.md) by their exact size.
