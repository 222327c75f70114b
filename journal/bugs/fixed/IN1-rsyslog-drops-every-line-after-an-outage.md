# IN1: rsyslog, set up as the manual says, drops every line after an outage

- **State:** fixed
- **Test:** `shippers::rsyslog_loses_nothing_that_was_refused`

Found by independent testing. After 10 to 150 s without the bucket, rsyslog dropped that time's lines and all later ones: 7,805 of 7,905.

**Cause.** A refusal was plain text so that rsyslog would fail to parse it, which had been seen to cause a retry. But version 8.2302 never reads the status, and suspends its action only if curl reports that the transfer failed. After a reply that it cannot parse, it gives the lines up. They lived on by accident in a buffer that was not emptied, and at `maxbytes` the action failed for good. Later versions do read the status.

**Fix.** rsyslog's 429 states a length and is broken off before it. rsyslog sends no name, so it is known by its three headers. Any other client that matches them sees a 429 and a broken connection, and both mean "try again".

Its source showed a second loss. If a batch passes `maxbytes` and the first part is refused, that part is forgotten. So the configuration now keeps a batch under that size. It also has a queue on disk, for restarts of rsyslog, and saves its place in the file once a line is in that queue. By hand, behind HAProxy, 3,600 lines were each stored once through three outages, with a stop and a kill of rsyslog in two of them.

**Wrong guesses.** A queue in memory that spills to disk lost nothing, but delivered lines far out of order. A queue on disk at its default size, as the manual used to advise, lost exactly four lines in an outage of 8 s: it is full at 1,000, and then drops one at each timeout.

**Turned down.** To close without any reply works only without a proxy, which would make a whole 502 of it. `retryfailures` needs a reply with an item for each line, and a request may be refused before it is read.

**Cost.** After a refusal rsyslog sends the rest of that batch a line at a time, so it takes up to 200 acks to catch up. A proxy's own refusal still loses lines with this version, and the manual says so.

The test failed before the fix and passes after it. So does the script that first showed the bug.
