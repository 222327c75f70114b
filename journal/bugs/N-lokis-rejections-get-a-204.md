# N: Loki's shippers are not told of rejected entries

- **State:** fixed, but for one client, where that is proved impossible
- **Test:** `inputs::tests::loki_is_told_of_an_entry_that_is_not_stored`, `winston_gets_a_204_whose_header_counts_a_rejected_entry`
- **Caused by a fix:** CV28

Found by a review of changed promises. A push with a rejected entry got a 204, whose header no shipper reads.

**Cause.** One client's fault changed the reply for all. By their sources, Promtail, Alloy and Fluent Bit do not retry a 400. `winston-loki` puts any failed batch before its next.

**Fix.** The 400 is back. Only a request with no `User-Agent` or `Accept`, as that client's are, keeps the 204.

**Why that stays.** The rejected entry is in each later batch of that client. So a 400 stores every line again at each try: 30 rows of 10 after 130 s. Even if those were recognised, the batch would grow to 64 MiB, and then nothing would be stored.

**No reply gives that client a 400 and stores each line once.** Its second push is the first with more lines after it, and its times are milliseconds. A program that logs the same lines again in the same millisecond, in a new batch, sends the same bytes. So a node that answers 400 and stores the rest must double the one or lose the other. One that answers 400 and stores nothing never stores another line of that client. Storing once outranks the status.

The first test is that of 0.2 again, with a `User-Agent`.
