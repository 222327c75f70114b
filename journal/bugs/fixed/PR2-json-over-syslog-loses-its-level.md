# PR2: JSON that is sent over syslog loses its level and its fields

- **State:** same as PR1
- **Test:** `inputs::tests::envelopes::one_line_gives_the_same_row_by_every_input`

Found by independent testing. The message was parsed with its header, so it never began with a brace. [PR1](PR1-rfc-5424-loses-the-texts-level.md) has the fix. A service or a host that the JSON names is an attribute, as within a container's line.

The test failed before the fix and passes after it. So does the script that first showed the bug.
