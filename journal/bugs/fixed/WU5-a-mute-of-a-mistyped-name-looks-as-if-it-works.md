# WU5: A mute of a mistyped name looks as if it works

- **State:** fixed
- **Test:** "a typed name is trimmed…" in `web/e2e/senders.test.ts`

Found by independent testing. A name with a trailing space, or in another case, was listed like any mute, and muted nothing.

**Cause.** A mute takes a name exactly, and nothing compared it with the names that exist.

**Fix.** The page trims a typed name, and warns beside each mute whose service has no log in the last eight days. It does not refuse one, since a service can be muted before its first log. Enter now submits the form.
