# N: Messages of syslog that end with NUL are held up and joined

- **State:** fixed
- **Test:** `inputs::tests::syslog::a_sender_may_end_its_messages_with_nul`

Found by independent testing. Python's `SysLogHandler` ends messages so. Nothing was stored until its connection closed, and then all were one log with the first one's level.

**Fix.** A NUL ends a message if a priority or a pause follows it. Any other stays part of the text.

The test failed before the fix and passes after it.
