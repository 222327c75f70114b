# XE4: The key `age` destroys every message

- **State:** fixed, and never released
- **Found by:** independent testing
- **Caused by:** the fix of WC19. 2d182926 did not have it
- **Test:** in `mask`, `only_whole_words_of_its_name_mask_the_message_of_a_line`

**What happened.** With the key `age`, the body of every JSON line with a `message` was stored as `***`.

**The cause.** A key matches the end of a name, and keys had begun to see the name of the member that becomes the message.

**The fix.** In a line that a log was parsed from, a key must match whole words of such a name (`Key::spares`). That holds for the line that LogQL returns too.

**What it costs.** An attribute `message`, and a JSON body that came over OTLP, are still masked by `age`, as in 2d182926.
