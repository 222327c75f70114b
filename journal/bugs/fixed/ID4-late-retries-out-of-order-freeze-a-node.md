# ID4: Late retries out of time order freeze a node

- **State:** fixed
- **Test:** `selection::tests::by_rows::a_large_block_that_is_not_in_time_order_is_compared_with_its_rows` in `stratum-dedup`

Found by independent testing. Four late retries of 100,000 shuffled logs kept a node of two cores from answering anything for over a minute.

For each two neighbours, every stored time between them was walked, which is a third of an unsorted block. Now the stored rows that the request lacks are listed once, and each gap is one binary search (`equal_rows/gaps.rs`).
That path is also taken only where [ids are gone](../../lasting-pairs.md) that now last. The outside script was broken before, and holds now, but no longer reaches it. The test does, and was not run against the old code.
