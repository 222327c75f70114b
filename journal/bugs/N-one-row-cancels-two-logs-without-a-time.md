# N: After the id window, one stored log without a time cancels two equal ones

- **State:** open
- **Test:** `rows_leave_out_all_that_expired_ids_would_and_nothing_that_is_not_stored` meets it by chance, in about one run of a hundred.

In the model of `dedup/src/selection/tests/by_rows.rs`, store `b@1002 e@0 d@2000`, let its ids expire, and send `e@0 d@2000 b@1002 e@0`.
All four are left out, though only one `e` is stored. The sender is told of the rejections. It was not tried on real nodes.

By reading: ids leave out the second `e`, by the pair `b e`. Then `by_rows::leave_out` marks the first as `is_under_a_pair`, by `e d`, and `apply` leaves that out too.
It should mark only as many twins as ids have not left out already.
