# TS6: A purge of several terms reads other services' files, and a lost one stops it

- **State:** partly fixed
- **Test:** `accidents::purges::a_lost_file_of_another_service_stops_no_purge`
- **Caused by a fix:** that of TO2

Independent testing lost a file that had only logs of `batch`. The dry run of `service:web user:alice env:prod` passed, and the purge got a 503. With no fault, such a purge with a regex read the bodies of all other services, 103 MB for one log.

**Cause.** [TO2](TO2-a-narrower-purge-erases-more-history.md)'s counts run over the whole tenant, and any error of theirs failed the purge.

**Fix.** A count that meets a lost or damaged file is made again without it. An outage still fails the purge before it has changed anything, since too low a count could have a narrowing term erased.

**What is left.** The counts still read other services, and since [TS1](TS1-a-narrowing-term-is-erased-uncounted.md) they do so for `service:web alice` too. In a large store they can run out of time, and nothing is then purged. A shorter range helps, unless terms tie in it.
To count only within the service was turned down: `env:prod` would then be erased from the documents of all services. No test shows this, since it is a matter of time.

The test fails without the fix. The script that first showed the bug now holds.
