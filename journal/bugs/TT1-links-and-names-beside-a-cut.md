# TT1: The supplied Collector drops a large span beside small links or names

- **State:** partly fixed
- **Test:** `go::collector::values::known_issue_a_span_whose_link_is_too_large_is_dropped_after_its_ack` shows the kind of what is left. The fix has no test of its own

Found by independent testing. A span of over 1 MiB was cut, and then dropped all the same, if it had 128 links or events' names of 200 bytes, or 20,000 small events. Release 0.2 dropped those too.

**Cause.** `transform/size` filled the record to the brim, and kept only 128 bytes for each link and each later event. It cannot measure links, and sees an event's name only in its turn.

**Fix.** It keeps 1 KiB for each of the first 128, which is as many as an SDK sends by default. That is a margin, and no bound. In the script that first showed the bug, only the span with 20,000 events is still lost.

**Still open.** A large span is dropped if its links or its events' names average over 1 KiB, or it has thousands of them. A first pass could sum the names, and was not tried.

**Cost.** A span with 128 links is cut from 128 KiB below the limit.
