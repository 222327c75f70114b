# WD8: A restored store admits signed-out sessions for its first seconds

- **State:** fixed
- **Test:** "a restore on a folder admits no earlier session…" in `web/e2e/signon.test.ts`

Found by independent testing. A token that was signed out after the backup read logs and turned masking off, for up to 5 s after the restored node was ready.

**Cause.** A node first listed the sign-outs as it started, before its own restore had written [the mark](../../sessions-after-a-restore.md). That list held until the next one. The earlier test waited for its 401, and ran on a bucket without delays, where the restore wins that race.

**Fix.** A node lists sign-outs only once it is ready, which is after any restore. That also covers a query node that starts on a backup while it is still being copied.

**Cost.** On a node that is not ready, a request with a session waits for up to 20 s for its 503.
