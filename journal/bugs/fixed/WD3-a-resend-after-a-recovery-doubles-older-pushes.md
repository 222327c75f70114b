# WD3: A resend after a recovery doubles every Loki push of release 0.3

- **State:** fixed
- **Test:** `accidents::readings`, end to end

Found by independent testing. After the upgrade and a recovery without `ids/` and `id-copies/`, an unchanged resend doubled every push of level 2, and the documents and lines that release 0.4 parses otherwise. Unkeyed lines of 0.3 with precise timestamps were doubled by either release.

**Cause.** Without ids, a retry was compared with stored rows by a hash of the parsed row.

**Fix.** Such a log is also sought by the hash of its first line as it was sent. An older row has none, so it is compared by its time and the first line of its body, but only if it came in the same block, request or key, or is a line with a time finer than a millisecond. It is sought under the service that the request gave it too.

**Cost.** A second fingerprint for each stored row that such a request meets. Where ids are lost, two older lines of one service with the same text and microsecond are taken for one. The fix dropped other logs too, and was narrowed ([XF6](../XF6-new-logs-are-taken-for-rows-once-ids-are-lost.md)).
