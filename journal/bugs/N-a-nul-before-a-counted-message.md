# N: Syslog joins a message that ends in a NUL with a counted one after it

- **State:** undecidable
- **Test:** `inputs::syslog::frames::tests::a_nul_before_a_count_is_text_and_no_byte_is_lost`

Independent testing left it as a lead. It takes both framings on one connection, as behind a relay that copies bytes.

**Cause.** A NUL ends a message only before a priority, or a pause.

**Tried and undone.** To end it before a count and a priority too. `fuzz_frames` then showed that a length without a priority could reach across such a NUL or not, depending on where the reads ended. Forbidding that [joined all later messages of a sender that only counts](fixed/TZ9-a-nul-in-a-counted-message.md), which is worse.

**Outcome.** The NUL is text, and no byte is lost. The manual states that reading, and `a_nul_before_a_count_is_text_and_no_byte_is_lost` now asserts it.
