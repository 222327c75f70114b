# TT2: The follower never stores its forbidden lines after a second follower starts, or a pattern is added

- **State:** fixed
- **Test:** `cli::follow::refusals::forbidden_lines_outlive_another_tenants_follower_and_a_change_of_patterns`, `set_aside::tests::a_segment_is_not_read_while_it_may_grow`
- **Caused by a fix:** [N](../N-the-follower-forgets-forbidden-lines.md)

Found by independent testing. A second follower of the same files, with another tenant's key, stored the first one's forbidden lines in its own tenant and deleted them. And a follower that was restarted with one more pattern never looked at them again. Either way they stayed missing after the key was widened.

**Cause.** The position moves past such lines once they are set aside. Positions are kept for each address, key and tenant, but the folder was named by the patterns and the address, and had no lock.

**Fix.** The folder is named as positions are, and only a follower of that destination deletes from it. A segment is locked from before it has its name until it is closed, and nobody reads it meanwhile. The folder is listed anew whenever the key is widened, since another follower may have rewritten a segment.
A new key may have replaced the old one. So a follower also sends the segments that other keys set aside under its patterns and address, and leaves them in place.

**Turned down.** To take over the folder of a follower that is not running. After a reboot that would still give one tenant's lines to another alone. A key that may only write cannot ask for its tenant.

**Cost.** What a replaced key had set aside is sent at each start, and stored once, until its folder is deleted by hand. Release 0.2 does not read these folders, so after a rollback the lines wait for the next upgrade.

The tests were not run without the fix. The script that first showed the bug failed before it, and passes now.
