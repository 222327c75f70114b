# WC3: A pattern never sees a line of JSON

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `removal::masking::notations::a_pattern_sees_a_line_of_json_on_every_input`, seen to fail for a pipe

**What happened.** `"token":"[^"]*"` masked nothing that came by `stratum ingest`, `/api/v1/lines` or `_bulk`.

**The cause.** The line was taken apart before masking, and then dropped.

**The fix.** A record keeps its line, and `stratum ingest` sends it. Marks on the line reach the fields, the message and the host. The narrowest match counts, or `token=\S+` would have begun to destroy every later member of compact JSON. See [the rules of masking](../../masking-rules.md).

**What it costs.** `stratum ingest` sends each JSON line that has a message twice, before compression. Older loaders, and pipes below feature level 4, keep the bug.
