# TT10: The supplied Collector cuts records of a third of the limit, if they have many small numbers

- **State:** fixed
- **Test:** `go::collector::values::a_body_is_not_cut_for_small_integers_beside_it`, `events_with_many_small_integers_are_not_cut_if_they_fit`
- **Caused by a fix:** [TF1](TF1-the-collector-cuts-records-that-fit.md)

Found by independent testing. A log with a body of 200 KB beside 65,000 small integers had its body cut to 80 KB. A span of 360 KB, with 700 such integers in each of 128 events, lost the attributes of the last 26. Both were marked. Release 0.2's configuration passed both whole.

**Cause.** `transform/size` counts 12 bytes for each value besides its JSON, where a small integer takes four in all. The bound cannot be closer, since the double 1.0 has the same JSON. A part whose bound fitted was not turned into text, so that loose bound was taken off the room of what follows.

**Fix.** A log's attributes become text if they have over 4,096 values and the body might otherwise be cut. Their size is then known, and the body stays whole. The test was not run without the fix, but the script that first showed the bug was.

**The span.** An event was judged before the later ones were seen. A first pass now sums the events' bounds. Only if that sum may not fit does a second one turn each event into text where that takes less, and cut what still has no room. That test was a known issue before.

**Tried and failed.** A closer bound by Go's `%x`, which would tell 1 from 1.0 and bytes from base64. `Format` is given the Collector's own structures, and no plain maps.

**Cost.** The attributes of such a log or span are stored as text. So the script that first showed the bug finds nothing cut, and still finds them changed. The events of a span that may not fit are measured twice, and those of a small span no longer have their span measured.
