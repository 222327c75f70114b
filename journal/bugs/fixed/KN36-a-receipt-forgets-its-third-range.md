# KN36: A request whose tries lie far apart can be doubled in part

- **State:** fixed
- **Test:** `selection::tests::by_rows::rows_answer_for_the_oldest_of_three_tries_far_apart`

It was a limit of [an earlier fix](N-a-receipt-has-one-range.md), and was never seen on a real node. It takes a grace that is longer than the retention and a day, three tries that far apart, a longer retention and a fourth try.

**Cause.** A receipt has two ranges of times, and forgets the oldest of three.

**Fix.** A receipt that has been revised twice and has two ranges may have forgotten one. The request's records before both are then compared with the stored rows, as where ids are lost.
A third range in every receipt was turned down, since a fourth try would need a fourth.

The same history failed as a known issue before. It was not run on a real node, whose clock would have to pass days.
