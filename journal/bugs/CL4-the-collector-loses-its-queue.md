# CL4: The Collector loses or outgrows its queue

- **State:** a limit of the Collector's own, which [its page](../../docs/collector.md#the-collectors-own-limits) states
- **Found by:** a tester of c796b1d
- **Test:** `go::collector::outages::the_script_reserves_the_room_that_the_queues_grow_into`, `the_script_lets_a_start_finish_before_it_stops_the_collector`, `through_the_script_a_start_deletes_nothing_and_so_may_be_killed`, `the_script_rewinds_over_requests_that_were_stored_since`; the limit: `without_the_script_a_kill_during_the_start_loses_requests`, `without_the_script_a_full_disk_empties_the_queue`

## How it showed
Four ways. With 300 files, an outage of 70 s filled the queue, and programs' exports went unanswered. A switch to `otlp_http`, as advised, stranded the queue. A stop during a start lost 86,000 of 133,000 acknowledged spans. A full disk lost a third of the queued lines.

## Cause
The queue counted requests, and was shared. Each exporter has a queue of its own. In exporterhelper 0.165, `enqueueNotDispatchedReqs` deletes the requests that were in flight before it writes them back, and `getNextItem` moves on after an error of the storage.

## Fix
Queues are sized in bytes, and files have their own. Those of programs are synced. The file has one protocol, so there is nothing to switch to. The first two cases were run again, and hold.

No setting cures the other two, so `deploy/collector.sh` starts the Collector. It allocates the queues' files beyond their ends, where no other program can take the room. And it has the Collector inherit SIGINT as ignored, which lasts until the start is over, and stops it by repeating that signal.
Both cases were run again through the script: 100,000 of 100,000 lines on a full disk, with a restart and without, and 133,120 of 133,120 spans. Started directly, the Collector still loses in both, and the script's tests fail.
Two runs of 70 s had 35 stops and kills, 13 of them followed by a SIGTERM in the next start, with outages, rotations and a moving link. All 314,760 lines and 58,950 spans were stored once.

A kill in that gap still lost them. But the requests in flight stay in the queue's file until a start deletes them, and the Collector passes over an index that has no request. So before each start the script sets the queue's read index back to the first of them, and empties their list.
Those are two small writes in place, each synced, in an order that the next start can finish. It makes them under the Collector's own lock, and only if the file is laid out as it expects.
In a run with 60 kills at random moments of starts, and four outages, all 168,719 spans and 56,750 lines were stored. With the script of 831e09a the same run lost 2,650 lines of 53,350, and the last two tests fail.

## Cost
Programs' requests drain four to five times slower: 162 a second at acks of 0.15 s. The file no longer offers HTTP. The script takes up to 37 GiB of the disk at once.
After a start, each request that was stored while an earlier one was still in flight is sent as an empty one. The script knows the layout of bbolt and of the queue's metadata. With another layout it says so, and changes nothing.

## Still open
Only for a Collector that is started without the script. A kill or a SIGTERM in the first second of a start loses requests that were in flight, and a full disk loses queued ones.

What was tried or weighed: fewer requests in flight only narrow the gap, since even one is deleted and written back in two transactions. Without a queue for files, a file is sent at 155 to 536 lines a second; without one for programs, their SDKs drop data in any outage of over 10 s.
`max_size` of the storage brings the failed write sooner. To put a copy of the queues back after a killed start would lose what was acknowledged before the script saw that the start had ended, and would copy gigabytes at each start.

## Review
A second engineer upgraded from c796b1d's settings with a backlog, from gRPC and from HTTP, and went on through outages, rotations and eight kills or stops. All 198,000 records were there once.
A third sent the script 300 signals at random moments of its starts, and filled queues on a full disk. Batches were all kept, but [single spans were not](fixed/N-small-requests-outgrow-the-collectors-reserve.md), and [the script had two faults](fixed/N-the-collectors-script-miscounts-and-misses-a-stop.md).
A fourth attacked the rewinding in six runs of 80 s, with kills of the script and of the Collector, two scripts on one folder, a frozen node and compaction. All 688,000 spans and 200,000 lines were stored once. The script also ended well on 96 torn or garbled queues.

## How it ended
The Collector is supported only through the script. Its tests now assert the limit, so that they fail if a later Collector lifts it.

No setting and no node can cure the rest. The Collector deletes those requests from its own file before it has sent them, so nothing of them ever reaches a node.
