# ID6: One stored block cancels two equal blocks under a key

- **State:** fixed
- **Test:** `selection::tests::by_rows::under_a_key_one_stored_record_cancels_one_of_the_whole_request` in `stratum-dedup`

Found by independent testing. Five logs were stored under a key. A second request under that key had their block twice, got a plain 200, and stored nothing.

**Cause.** Occurrences were numbered, and stored copies spent, within a block. Under a key the whole request is meant. Two overlapping pieces of one stored block lost their common log in the same way.

**Fix.** Under a key, records that name themselves are numbered through the request. For other logs that several blocks have, the stored rows are counted, and no more are left out than that (`record_ids/keyed.rs`, `selection/added.rs`).
To number blocks and pairs as well would not have mended the overlapping pieces. The file's lineage omits the stored ids above such an extra row, so that a recovery does not take it for a repeat.

**Cost.** A request with a key holds about 20 more bytes a record while it is decoded, and sorts them if it has several blocks. If it is regrouped under the same key, a log without any time that two of its blocks have is [stored again](N-a-regrouped-keyed-request-doubles-a-shared-record.md), and so is such a span of release 0.2.

The test and the outside script failed before, and pass now.
