# PR4: A line of syslog that begins with a number swallows later messages

- **State:** fixed
- **Test:** `inputs::tests::syslog::a_line_that_begins_with_a_number_swallows_no_message`

Found by independent testing. A second line `5000 < 9000` was taken for a length, and 93 errors became part of it.

**Cause.** A length needed only digits, a space and `<` after it.

**Fix.** It needs a whole priority, and is not sought within a long message.

**Turned down.** To settle the framing once for each connection would also cure a line such as `5 <12> a`. But a sender may change its framing, and that works today.

The test failed before the fix and passes after it. So does the script that first showed the bug.
