# IN4: A bulk retry is stored twice if its `@timestamp` has no zone

- **State:** fixed
- **Test:** `inputs::tests::retries::documents_are_stored_once_in_whichever_form_they_state_certain_times`

Found by independent testing. Python's `datetime.now()` gave 200 rows for 100 documents after one lost reply.

**Cause.** Identities read only RFC 3339 and milliseconds in `@timestamp`. Any other form, member or time in the message reached the row and not the identity.

**Fix.** Such a request is named by its bytes, as [lines are](IN19-a-retry-of-lines-with-certain-times-is-doubled.md). One that was certain by the old reading keeps its identity, so its retry is known across an upgrade.

**Turned down.** To read more forms for the identity would cure only those, and would change that of a request which mixes forms.

**Cost.** The first 256 KiB of a request without a key are read once more, and parsed once more if they have such a document.

The test failed before the fix and passes after it. So does the script that first showed the bug.
