# WC19: A key misses the member that becomes the message

- **State:** fixed
- **Found by:** independent testing of 2d182926
- **Test:** `removal::masking::notations::every_input_loses_the_secrets_of_every_notation_and_nothing_else`, seen to fail for a pipe

**What happened.** With the key `body`, a JSON line that had no `msg` was stored with that member as its message.

**The cause.** The member had lost its name before masking.

**The fix.** That of [WC3](WC3-a-pattern-never-sees-a-json-line.md). It holds for a member that becomes the host too.
