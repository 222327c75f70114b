# WL4: A retry reads every page of the ids of its second

- **State:** fixed
- **Test:** `tests::wide_retries::an_old_retry_asks_for_its_receipt_and_reads_no_page_of_its_other_ids` in `stratum-ingest`

Found by independent testing. A retry took 663 GETs of ids, of 12 MB, where a first write moved 1 MB.

**Cause.** A batch asked about all its ids at once. A filter rules out a new id, but a stored one costs its page, and a request's ids are scattered among all others of their second. Yet the one id of the whole request settles an unchanged retry.

**Fix.** A request of 64 rows or more whose newest record is over 5 s old first asks for that id alone (`flush/receipts.rs`). The same retry now takes one GET.

**Cost.** A batch with a backlog takes one more round trip to the registrars. A retry that is cut, has rejected records or lies under a retention rule's floor goes the long way as before. So do the lines of a few services, since only their own ids tell the check of their rows where to look.
