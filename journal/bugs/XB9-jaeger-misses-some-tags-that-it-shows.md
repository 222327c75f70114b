# XB9: Jaeger's search misses some tags that it shows

- **State:** open
- **Test:** none

Found by independent testing. A search by the shown text finds no span for an empty list in an event, an event's attribute without a value, or a list with printable bytes.

**Cause.** `places_of_tag` in `query/src/traces/search.rs` tries an event's list only if it has members, and has no test for null. `respelled` handles bytes only as a whole value. No fix has been tried yet.
