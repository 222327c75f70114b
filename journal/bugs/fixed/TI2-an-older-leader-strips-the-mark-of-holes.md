# TI2: A leader of 0.2 strips a receipt's mark of holes

- **State:** fixed
- **Test:** `receipt::tests::the_mark_of_holes_passes_through_release_0_2` in `stratum-dedup`

Found by independent testing of a rolling upgrade. While 0.2 led, a new node rejected a request's debug logs by a rule. Once the rule was lifted, a retry was acknowledged without them. That is PG1, though neither try had reached 0.2.

**Cause.** The mark was a new field, which 0.2 dropped as it decoded and stored the ids. The receipt then covered its holes.

**Fix.** The mark is now the top bit of a count that 0.2 keeps. A flushed file with holes also lists its commit's ids outright, since a registrar of 0.2 would work out its blocks' receipts without the mark.
To refuse such requests below level 2 would have stopped every sender that a rule applies to. The script that showed the bug broke before, and holds now.

**Cost.** If a retry of such a request reaches 0.2, its reply counts all the records as rejected. It used to acknowledge those that were missing.
