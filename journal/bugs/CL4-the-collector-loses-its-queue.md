# CL4: The Collector loses or outgrows its queue

- **State:** partly fixed
- **Found by:** a tester of c796b1d
- **Test:** `go::collector::outages::queues_are_sized_in_bytes_and_a_full_one_of_files_holds_no_program_up`; open: `known_issue_a_full_disk_empties_the_queue`, `known_issue_a_collector_that_is_stopped_as_it_starts_loses_requests`

## How it showed
Four ways. With 300 files, an outage of 70 s filled the queue, and programs' exports went unanswered. A switch to `otlp_http`, as advised, stranded the queue. A stop during a start lost 86,000 of 133,000 acknowledged spans. A full disk lost a third of the queued lines.

## Cause
The queue counted requests, and was shared. Each exporter has a queue of its own. In exporterhelper 0.165, `enqueueNotDispatchedReqs` deletes the requests that were in flight before it writes them back, and `getNextItem` moves on after an error of the storage.

## Fix
Queues are sized in bytes, and files have their own. Those of programs are synced. The file has one protocol, so there is nothing to switch to. The first two cases were run again, and hold.

## Cost
Programs' requests drain four to five times slower: 162 a second at acks of 0.15 s. The file no longer offers HTTP.

## Still open
The last two lie in the Collector's code, and were run again: both still lose. Fewer requests in flight only narrow the gap. Without a queue for files, a file is sent at 155 to 536 lines a second; without one for programs, their SDKs drop data in any outage of over 10 s. Go does not let a wrapper block SIGTERM during the start. Stop the Collector only once it listens, and give it a volume of its own.

## Review
A second engineer upgraded from c796b1d's settings with a backlog, from gRPC and from HTTP, and went on through outages, rotations and eight kills or stops. All 198,000 records were there once.
