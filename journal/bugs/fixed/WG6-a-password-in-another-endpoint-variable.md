# WG6: A password in an endpoint's other variables reaches senders

- **State:** fixed
- **Test:** `operation::starting::unusable_settings_are_named_but_not_quoted`

Found by independent testing. A password in `AWS_ENDPOINT_URL_S3` or `AWS_ENDPOINT` was accepted. Once the bucket gave errors, it was in the log and in the 503s that senders got.

**Cause.** The guard had a list of five variables of its own, and the library reads more than a dozen.

**Fix.** The list is gone. The guard goes through the environment, and asks the library which names it reads (`names_an_endpoint` in `store/src/providers.rs`). So the endpoints of STS, of container credentials and of Azure's authority are covered too. A proxy's URL may still have a password, since no error quotes it.

We turned down a test of every variable that begins with `AWS_` or `AZURE_`. It would refuse to start beside an unrelated `AZURE_DATABASE_URL`.

**Cost.** A node with a password in one of those variables no longer starts.
