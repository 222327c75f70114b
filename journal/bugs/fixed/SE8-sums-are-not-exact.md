# SE8: Sums differ between runs of one snapshot, and large integers are rounded

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `search_layers::sums_are_exact_in_each_group_and_in_any_order`, `float_sums::tests::any_order_and_any_division_give_the_nearest_float_to_the_true_sum`

## How it showed
`sum(price)` of one snapshot gave several totals. Integers of 19 digits were rounded if another group had a fraction, or if they cancelled.

## Cause
Floats were added in the order in which morsels finished. Whether to count again as integers was guessed from the rounded results, for a whole column.

## Fix
`sum` and `avg` of floats keep an exact total and round it once, in searches and in SQL. The first scan also finds each sum's extremes, and the second decides for each group.

## Cost
Adding a float takes a few additions, and a group some 60 bytes where it took 8. The partial state has changed, so nodes of c796b1d and later ones do not share a scan or a shuffle.

## Review
A second engineer compared sums with c796b1d's in windows, with `FILTER`, `DISTINCT` and `ROLLUP`, and in mixed columns, and found [one wrong `max`](N-integers-at-the-end-of-64-bits.md). A group whose integers overflow 64 bits while its fractions cancel them now gets a 400.
