# N: After the id window, one stored log without a time cancels two equal ones

- **State:** fixed
- **Test:** `one_stored_log_without_a_time_cancels_one_of_two`. The property test met it by chance, in about one run of a hundred.

In the model of `dedup/src/selection/tests/by_rows.rs`, store `b@1002 e@0 d@2000`, let its ids expire, and send `e@0 d@2000 b@1002 e@0`.
All four are left out, though only one `e` is stored. The sender is told of the rejections. It was not tried on real nodes.

By reading: ids leave out the second `e`, by the pair `b e`. Then `by_rows::leave_out` marks the first as `is_under_a_pair`, by `e d`, and `apply` leaves that out too.
It now gives the stored copies first to the twins that ids have left out.
