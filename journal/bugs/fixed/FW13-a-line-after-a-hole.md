# FW13: A line after `copytruncate`'s hole can be cut in two

- **State:** fixed
- **Test:** `tests::bytes::a_line_after_a_hole_is_whole_wherever_the_hole_ends`

Found by independent testing. A line across a multiple of 256 KiB became two logs, without its level or fields.

**Cause.** The hole's zeros count towards the length at which a line is divided.

**Fix.** Where pieces end is part of the uids, so the parser joins the two. The log has the second piece's uid, which release 0.2 stored too, so nothing is stored again.

The outside script failed on 040acfe7, and holds now. The test was not run without the fix.
