# IN6: A Loki line overrides its stream's host, and loses fields to its metadata

- **State:** fixed
- **Test:** `inputs::tests::envelopes::lokis_labels_and_metadata_beat_the_line_and_its_values_stay`

Found by independent testing. A request's `"host":"shop.example"` replaced the label `web-1`. A member with the key of a metadatum was stored nowhere.

**Cause.** The line's host was preferred, and metadata were added after the keys had been made distinct.

**Fix.** The label wins, as `service_name` did, and the line's host is an attribute. `parsing::Stated` renames a parsed field for whose key the sender states another value.

The test failed before the fix and passes after it. So does the script that first showed the bug.
