# TT10: The supplied Collector cuts records of a third of the limit, if they have many small numbers

- **State:** partly fixed
- **Test:** `go::collector::values::a_body_is_not_cut_for_small_integers_beside_it`, `go::collector::values::known_issue_events_with_many_small_integers_are_cut_though_they_fit`
- **Caused by a fix:** [TF1](TF1-the-collector-cuts-records-that-fit.md)

Found by independent testing. A log with a body of 200 KB beside 65,000 small integers had its body cut to 80 KB. A span of 360 KB, with 700 such integers in each of 128 events, lost the attributes of the last 26. Both were marked. Release 0.2's configuration passed both whole.

**Cause.** `transform/size` counts 12 bytes for each value besides its JSON, where a small integer takes four in all. The bound cannot be closer, since the double 1.0 has the same JSON. A part whose bound fitted was not turned into text, so that loose bound was taken off the room of what follows.

**Fix.** A log's attributes become text if they have over 4,096 values and the body might otherwise be cut. Their size is then known, and the body stays whole. The test was not run without the fix, but the script that first showed the bug was.

**Still open.** The span. An event is judged before the later ones are seen. To turn it into text whenever it passes an even share would change the types in spans that fit. A first pass could sum the bounds, and was not tried. To undo the bound would drop whole spans again, unmarked, which is worse.

**Cost.** The attributes of such a log are stored as text.
