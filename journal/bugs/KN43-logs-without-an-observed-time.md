# KN43: Among logs of one time, those without an observed time come first

- **State:** partly fixed; the rest is no bug
- **Test:** `rows::arrival::tests::a_log_without_an_observed_time_keeps_its_place`, `each_file_orders_only_its_own_lines`

An independent reading of the journal and the manual listed it. A request's logs of one time are ordered by their observed times, and a missing one was taken for the earliest.

**Fix.** A log without one keeps its place, and the others are sorted among the remaining places. The order is no part of a row's identity, so retries are known as before.

**Left.** `stratum ingest` does not order equal times between a rotated file and the next, as the manual says.

The test was not seen to fail.

To go on counting from the rotated file, its last lines would have to be read before the next file's first. The follower reads both at once, and a program may write to the old one for a minute. That was not tried.

**Outcome.** Order is promised within one file. The manual states that reading, and `each_file_orders_only_its_own_lines` now asserts it.
