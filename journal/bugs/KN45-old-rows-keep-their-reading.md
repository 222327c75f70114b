# KN45: Rows of 0.1 keep their old reading until they expire

- **State:** open
- **Test:** none

An independent reading of the journal and the manual listed it. A span that 0.1 stored is listed as `unknown_service` though Kubernetes names it, and text that came as bytes stays base64.

The service is the key by which files are sorted, indexed and summarized, and words are indexed as they were stored. So no change to queries can mend it.
It needs the files to be written again in the new reading, with their retries still known. That was not tried. A test needs a server of 0.1.
