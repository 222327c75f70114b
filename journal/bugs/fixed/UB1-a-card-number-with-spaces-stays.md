# UB1: A card number with spaces stays in revisions and alerts, if its purge has a second term

- **State:** fixed
- **Test:** `removal::tests::a_number_is_an_id_however_it_is_grouped`
- **Caused by a fix:** that of [TS6](TS6-a-purge-reads-other-services-files.md)

Independent testing purged `service:payments card:"4111 1111 1111 1111"`. A finished alert and a replaced revision kept the number, though the manual says that a card number is enough alone.

**Cause.** The purge asked the index's test for ids, which judges each token alone, and `1111` is too short.

**Fix.** A value with nine digits and no lower-case letter is an id, however it is grouped. That covers cards, IBANs and telephone numbers.

**Limits.** `service:shop user:4821` and `service:shop ip:"2001:db8::1"` still spare a text without `shop`, as [CV22](CV22-a-purged-value-stays-in-old-revisions.md) says. To pass over the service would have `service:web env:prod` erase `prod`, which is [TO2](TO2-a-narrower-purge-erases-more-history.md).

The test was not run without the fix. The outside script failed before and holds now.
