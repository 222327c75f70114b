# XC2: A purge leaves its value in the summary of expired rows

- **State:** fixed
- **Test:** `removal::expired::a_purge_erases_the_words_of_expired_rows_that_only_a_summary_has`

Found by independent testing. A merge had dropped a morning's expired rows, and the day's summary still had their words. A purge of one said "They are erased".

**Cause.** Objects were derived again only for the times of the purge's tombstones, and rows that had left their file have none.

**Fix.** Every purge has all the derived objects that reach below the dropped time derived again, and is not erased before that (`derive_expired_again`).

| turned down | why |
|---|---|
| Wait until those objects expire | Every purge of an old store would take up to a day |
| Begin that work again for each purge | It takes hours in a large store, so hourly purges would keep each other from ever being erased |

**Cost.** In a store that is older than its retention, a purge derives the rest of one more day again.

**What is left.** A purge that comes while that work is under way shares it. Rows that were read for it, and were then dropped before this purge's search, stay in the new summary until their day expires. The test also found [XC11](../XC11-a-file-keeps-the-attribute-names-of-expired-rows.md).
