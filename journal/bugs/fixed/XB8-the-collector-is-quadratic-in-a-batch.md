# XB8: The supplied Collector takes time in the square of a batch's logs

- **State:** fixed
- **Test:** none fails without it, since only the time differs. `go::collector::` holds the ids that it gives

Found by independent testing. One request of 60,000 logs with times in nanoseconds took 17 to 21 s, and SDKs give up after 10.

**Cause.** `transform/programs` put every distinct time into two maps, and the Collector's maps are lists.

**Fix.** It stops at the 16 and the 3 that it needs. That request then took 1.0 s (one run, on busy cores).
