# TK2: A Loki line destroys the labels `service.name` and `host.name`, and beats its metadata's ids

- **State:** fixed
- **Test:** `inputs::tests::dotted_labels_and_the_ids_of_metadata_beat_the_line_and_nothing_is_lost`

Found by independent testing. A line that named another service hid its stream's `service.name`, and one that quoted a trace was not found by that of its metadata.

**Cause.** The row's service and host were appended under keys that the labels had. The ids had their own order of precedence.

**Fix.** Those labels name the service and the host. One rule puts what is stated before the line's service, host, trace and span, and keeps the line's as an attribute. A dotted label that another label beats gets `_2`. Identities are of what was sent, and do not change.

The script that showed it holds now. The test was not run without the fix.
