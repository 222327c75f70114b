# N: Times of JSON lines go unread in silence, `2.0` is stored as `2`, and a label gives the level

- **State:** fixed
- **Found by:** a tester of 831e09a, and a reviewer
- **Test:** `ingest::reading::tests::the_common_layouts_are_read_rightly`, `a_whole_float_keeps_its_digits`

## How it showed

| the line | got | now |
|---|---|---|
| JSON of nginx, Grafana, Envoy, loguru, Google Cloud or Kubernetes' audit | the time of arrival, unsaid, since only 13 names were looked at | these are read. Any other member that looks like a time is counted as unread |
| `{"version": 2.0}` | `2`, since it was sent as a float if serde would print it alike | it is sent as its text |
| a string with half a surrogate pair | its quotes and escapes, undecoded | that half is U+FFFD |
| `{severity=critical} INFO` | `FATAL` | a level in capitals outranks a `severity` in small letters |

The tester's two scripts failed on 831e09a, and pass.

## Review
A second engineer compared some 180,000 lines of real logs with 831e09a: Grafana's differ, rightly, and one line that was refused is stored. Whole floats are still read as times. [Two of the new names got lines refused](N-a-member-t-gets-json-lines-refused.md).
