# ID10: A retry of spans is acknowledged against a lost file of another service

- **State:** fixed
- **Test:** `tests::retry_checks::a_retry_that_has_another_service_is_checked_against_the_file_of_its_first_try` in `stratum-ingest`

Found by independent testing. Spans without a `service.name` were stored, and their file was lost. Their retry had gained `k8s.deployment.name`, and got a plain 200.

**Cause.** The check looked only among the files of the retry's service, which such a span's id does not cover. The same mistake stood beside it: for a line of a file, other services' files were seen to exist, but were not read.

**Fix.** A row now says whether its id covers its service (`Row::may_change_service`). If not, it is first sought under its own service. If no equal row is there, every service's row groups of that time are verified.
To verify them always would be simpler, but a file that is loaded again would then have all that the tenant stored in its days read.

**Cost.** A retry of lines, of documents with an `_id` or of such spans decodes its stored rows, where it only verified their checksums. One whose lines state no time verifies a row group of each service at the moment of its first try.

**Evidence.** The test and the outside script failed before, and pass now.
