# Tokens in any script

**The problem.** A token was a run of ASCII letters, digits and any other byte. So `ошибка` missed `ОШИБКА`, a word beside Chinese text, a long
dash or a colour code was not found, and neither was `timeout` in the structured body `{"msg":"failed\ntimeout"}`. Scans, bloom filters and the
id index each cut tokens in a loop of their own, and summaries would have been a fourth.

| option | |
|---|---|
| Teach each loop Unicode | Four copies of a subtle rule, where any difference is a missed row. The index's loop takes 64 bytes at a time, which a UTF-8 decoder cannot |
| **Rewrite unusual text into a normal form, which the old loops cut rightly** | Chosen. The rule is in one file. Plain ASCII pays for one more test of each byte, in the pass that already lowers its case |

**JSON's escapes.** `\n` cannot simply separate tokens, or `C:\new` would lose `new`.

| option | |
|---|---|
| Decode only structured bodies | Needs the body's type beside its text, so `has_token(body, …)` would answer differently above a join than in a scan |
| Decode any text that is JSON | A phrase pasted from the screen, backslashes and all, would no longer match |
| **Search JSON both as written and decoded** | Chosen: every match of the old rule stays. Such a text costs about three times as much to search |

**What the tests caught.** Pruning takes the whole tokens out of a `LIKE` pattern. `%;31mred %` seems to hold the token `31mred`, which the text
no longer has, so the pattern's ends are now trimmed of all that a colour code can hold.

Case folding is derived from Rust's own tables, and a test holds it to those of `regex-syntax` for every letter.

**Version 1** reads JSON that has white space around it or half a surrogate pair in it, and colour codes with colons. [W14](bugs/fixed/W14-has-token-misses-words.md) says how older stores stay right.
