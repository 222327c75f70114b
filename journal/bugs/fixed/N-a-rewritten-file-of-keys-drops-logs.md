# N: A file of keys that is rewritten in under a second makes clients drop their data

- **State:** fixed
- **Found by:** a tester of 831e09a
- **Test:** `access::keys::an_export_is_told_to_retry_while_the_file_of_keys_is_empty`, which gets a 401 from the server of 831e09a, and `reload::tests::a_file_has_a_second_to_be_written`

## How it showed
`program > keys.toml` took 0.8 s, and wrote the same keys. Three such rewrites lost 770 of 3,640 logs that the Collector had acknowledged.

## Cause
A node took up a file that had stood still for half a second, though the documents allow its writer a second. An empty file gave every key a 401, on which OTLP clients drop their data.

## Fix
A file must stand still for a second. And while it lists no key, for however long, an export that brings one gets a 503. So a writer that is slower, or that fails and leaves the file empty, loses nothing either.

## Cost
A change of keys or of the certificate takes 1 to 1.25 s, where it took half a second less.

## Review
A second engineer read the change and ran the case again, with rewrites of 0.8 s. All 3,270 logs were stored.
