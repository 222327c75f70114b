# IN14: Half a message of syslog is stored as a whole one

- **State:** fixed
- **Test:** `inputs::tests::syslog::half_a_message_is_marked_and_has_no_fields`

Found by independent testing. A connection ended within a message, and the sender sent it again. `amount=12` stood beside the true `amount=12500`.

**Cause.** A frame was only bytes, so what the framing knew was lost.

**Fix.** A frame says that it is truncated. Its log has `syslog.truncated` and no fields. It is not dropped, since the sender may never send it again. A last line without a line break still counts as whole, since senders do end so.

The test failed before the fix and passes after it. So does the script that first showed the bug.
