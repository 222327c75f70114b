# CV28: One expired line makes `winston-loki` store its batch again and again

- **State:** fixed
- **Test:** `inputs::tests::a_client_that_resends_after_a_400_is_told_in_a_header`

Found by independent testing. Ten lines beside one of 40 days ago were 30 rows after 130 s.

**Cause.** The route answered 400 after it had stored the other entries, as Loki does. That client resends after any failure, and its times are too coarse to identify a retry.

**Fix.** A failure now means that nothing was stored. If anything was, the reply is a 204 whose header `Stratum-Rejected` counts the rest. The test asked for the 400, and was changed with it.

**Turned down.** A 400 that stores nothing, since most clients then drop the good entries. And a 200 with a body, since a client may take only 204 for success.

**Cost.** A shipper no longer logs such a rejection. The node does, and counts it.

The outside script failed on 040acfe7, and holds now. The test was not run without the fix.

Other clients [have their 400 again](WB4-a-bare-client-gets-a-204.md).
