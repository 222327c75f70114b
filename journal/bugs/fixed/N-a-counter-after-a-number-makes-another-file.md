# N: `stratum ingest` stores a rotated file again if its counter follows a number

- **State:** fixed
- **Found by:** random histories with names like that of an outside tester's finding 1
- **Test:** `ingest::file_identity::tests::histories`

## How it showed
logrotate's `extension .log` makes `ceph-osd.0.1.log` of `ceph-osd.0.log`, and any setting makes `app.1.1` of `app.1`. In 31 of 300 histories with such names, lines were stored again, with exit 0.

## Cause
A number after another was taken for the end of an address, and never for a counter. The pattern for counters also missed the second of two.

## Fix
A name's counter is its last number of up to three digits between dots, unless that ends an IPv4 address. `names::split_at_counter` finds it for all the rules.

## How it ended
[A file is new unless it is shown to be known](../../file-identity.md#a-file-is-new-unless-it-is-shown-to-be-known) since afa2340c, which replaced the rules above. Text in whole seconds needs the load state for this now, and text without times must keep its inode or its last write.
