# KN45: Rows of 0.1 keep their old reading until they expire

- **State:** no bug
- **Test:** `operation::samples::rows_of_release_0_1_keep_their_reading`

An independent reading of the journal and the manual listed it. A span that 0.1 stored is listed as `unknown_service` though Kubernetes names it, and text that came as bytes stays base64. Its logs of one time have no order of arrival either.

The service is the key by which files are sorted, indexed and summarized, and words are indexed as they were stored. So no change to queries can mend it.

**Tried.** Sending the records again to a current node changes nothing, since they are rightly known as retries.

**Not built.** The files would have to be written again in the new reading. A span that changes its service may then fall under another retention rule, or out of a key's services, so an upgrade could delete or hide rows that 0.1 had kept. The rows go by themselves after one retention.

## Outcome
Stored rows do not change, and the test now asserts that.
