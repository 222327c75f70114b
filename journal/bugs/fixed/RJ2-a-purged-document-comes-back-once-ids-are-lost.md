# RJ2: A purged document comes back once its id is lost

- **State:** fixed
- **Test:** `accidents::purges::a_document_stays_purged_when_its_id_is_lost`

Independent testing purged bulk documents with an `_id` and a time, deleted both copies of the ids, and resent them. All were back.

**Cause.** Their tombstones were found. But a row that a parser has made may show a uid that is not its name, so an equal one never counted. That is right for a stored row, where the risk is a double.

**Fix.** Where its id may be lost, a named record that equals a *tombstone* is left out. If its row shows no name, the reply counts it as rejected.

A record without a time is not found so. [A recovery gives its id back](OP9-a-resend-after-a-salvage-undoes-a-purge.md). Without one it is stored again. No test shows that, since none can be sure that the id has left the catalog's log.

The test fails on 0.2.0. The outside script failed before and holds now.
