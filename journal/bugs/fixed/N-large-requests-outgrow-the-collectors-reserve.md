# N: Large requests outgrow the room that the Collector's script reserves

- **State:** fixed
- **Found by:** a tester of 08b98cd
- **Test:** `go::collector::outages::the_script_reserves_more_for_tiny_requests_before_they_need_it`, which now demands that room too. The tester's script fails on 08b98cd

## How it showed
The queues held 128 MiB, the disk was full, and the link stalled while requests of 57 MiB came. Of 23,918 acknowledged spans, 5,979 were never sent.

## Cause
A queue's metadata shares a page of its database with the last three requests, so each write copies those to one free stretch of the file. If that fails as a request is taken out, the Collector deletes it. The script kept only half a queue's size free.

## Fix
It keeps room for two such copies as well. It reserves that at its start if as much stays free, and otherwise holds senders up sooner.
In random histories with large requests on a full disk, the former script lost one in two of eight, and this one in none of 30.

## Cost
Up to 384 MiB more for each queue. On a full disk without that room, a queue of 128 MiB is lowered once its file has 64.

## Limits
No margin is a proof, since a file can fragment without bound, and the script looks only twice a second. A `STRATUM_QUEUE_BYTES` of a few MiB can be outgrown between two looks.

## Review
A second engineer added kills of the script, and found that [each start let a queue grow again](N-a-killed-script-forgets-its-lowered-queues.md).
