# TR1: Under a limited key, `stratum apply` fails after 16 documents

- **State:** fixed
- **Test:** `access::services::apply_saves_every_document_that_is_theirs_to_save`

Found by independent testing. Of 40 valid rules 16 were saved, however often the command ran, and it blamed the server. Release 0.2 has it too.

**Cause.** The node adds the key's `services` to a document, and the command demanded its own text back. It also stopped at the first document whose name another team had taken.

**Fix.** The reply may have `services` where the document named none. A 403 refuses its own document, by name, and the others are saved. The exit code is then 4.

**Cost.** A wrong key is reported once for each document.

The test fails with the program of 46e06746.
