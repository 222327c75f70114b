# WG4: The retry of one repeated line freezes a node

- **State:** fixed
- **Test:** `tests::late_retries::a_rebatched_retry_of_one_repeated_line_is_acknowledged` in `stratum-ingest`

Found by independent testing. A block had one line 250,000 times at one timestamp, and came again with one more log. That retry was 85 kB in gzip, and got a 503. With one for each core, the node answered no write, query or `/ready` for the 30 s that were waited.

**Cause.** For each row of the request, `EqualRows::found_of` went through all its stored copies, to see whether any has a link to its neighbours or has none. That is quadratic in the copies: 2.4 s for 40,000. It ran on a thread that also serves sockets.

**Fix.** The halves of the stored links are sorted once, each with the place of its row, so both questions are binary searches. The sorting, which alone grows with the stored rows, runs on the row finder's threads and within its timeout.
What stays on the runtime's thread is a few searches for each row of one slice of the request, which is of the same order as the decision that follows it.

**Cost.** 32 bytes more for each stored row that equals a sought one, while its search lasts.
