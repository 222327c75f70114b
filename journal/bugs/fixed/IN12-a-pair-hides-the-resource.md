# IN12: A pair in a log's text hides its resource in counts

- **State:** fixed
- **Test:** `inputs::tests::envelopes::a_pair_in_the_text_does_not_hide_the_resource`

Found by independent testing. `namespace:flux | stats count() by namespace` gave `pay` for the logs that said `synced namespace=pay`.

**Cause.** The pair became an attribute with the resource's key, and a group takes the attribute first.

**Fix.** It becomes `namespace_2`, over OTLP and Loki's route, by the function of [IN6](IN6-a-loki-line-overrides-its-labels.md). Rows that are stored stay as they are.

**Cost.** A look-up for each parsed field, and a table for each resource that has a parsed log with fields.

The test failed before the fix and passes after it. So does the script that first showed the bug.
