# CV29: A mistyped `--store` becomes a second store

- **State:** open
- **Test:** `accidents::backups::known_issue_a_mistyped_store_is_created`

Found by reading the manual. `serve` creates a store wherever it finds none, and acknowledges records into it. They are not destroyed, but the real store lacks them.

Nothing in an empty place tells a typo from a first start. Refusing a name that is close to a neighbouring store's would refuse `store2` beside `store1`. So the cure is a `--create` for buckets, which breaks every documented first start, the chart, and the tests that start nodes. No change was made.
