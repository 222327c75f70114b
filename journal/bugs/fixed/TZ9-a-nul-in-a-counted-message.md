# TZ9: A NUL in a counted message without a priority joins it with all later ones

- **State:** fixed
- **Test:** `inputs::syslog::frames::tests::a_counted_message_without_a_priority_may_have_a_nul`
- **Caused by a fix:** [a NUL before a counted message](../N-a-nul-before-a-counted-message.md)

Found by independent testing. Such a message and the 100 after it became one log, since a counted stream has no line break at which to recover.

**Cause.** A count without a priority was given up at any NUL within its length.

**Fix.** That fix is undone. Its bug needs both framings on one connection.

The test was written with the fix. The script that first showed the bug failed before it, and passes now.
