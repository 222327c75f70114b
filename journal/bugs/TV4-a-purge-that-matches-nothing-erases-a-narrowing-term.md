# TV4: A purge of spans that matches nothing can erase a term that only narrows it

- **State:** open
- **Test:** none yet. An outside script showed it

Found by independent testing of [TS1](TS1-a-narrowing-term-is-erased-uncounted.md)'s fix. One span had `user=alice`, and none had an `env`. `user:alice env:prod` over HTTP, for logs and then for spans, erased an alert for `env=prod` from the history, and emptied a revision.

**Cause.** Terms are counted only in the purge's signal, where `env:prod` had no record and so was the rarest. No fix has been tried.
