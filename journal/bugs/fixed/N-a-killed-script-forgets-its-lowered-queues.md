# N: On a full disk, each start of the Collector's script lets a queue grow again

- **State:** fixed, but for a limit of the Collector's own, which [its page](../../../docs/collector.md#the-collectors-own-limits) states
- **Found by:** a tester of 08b98cd, and a tester of the fix of [large requests](N-large-requests-outgrow-the-collectors-reserve.md)
- **Test:** `go::collector::outages::the_script_refuses_a_queue_that_could_outgrow_its_room_unseen`, `on_a_full_disk_tiny_requests_are_held_up_before_they_outgrow_their_room`; the limit: `on_a_full_disk_huge_headers_outgrow_the_queues_room`

## How it showed
The disk was full, Stratum was down, requests were tiny and had headers of up to 8 KB, and the script was killed again and again. With queues of 1 MiB, 54 of 2,962 acknowledged logs were lost. With 128 MiB, writes to the queue failed within 66 kills, which is how that loss begins.

## Cause
The script [lowers the queues' size](N-small-requests-outgrow-the-collectors-reserve.md) once it sees a queue grow that is short of room. A new script began at the full size, and so let the queue grow until its next look.

## Fix
At its start it takes a queue for grown if that is short of room and holds more than the lowest size. In 80 kills the queue of 128 MiB then took 150 more requests, where it had taken 23,600, and no write failed.

## Cost
After a start with such a backlog, senders are held up at half of it until the disk has room.

## Still open
A queue can outgrow its room on a full disk if headers take over 80 times what the records do, or if `STRATUM_QUEUE_BYTES` is a few MiB, which can be outgrown between two looks: with 1 MiB, three of six such runs still lost up to 15 logs.
The Collector stores headers without counting them. Without `include_metadata` it would store none, but a batch that is sent again under its `Idempotency-Key` would be doubled.

## How it ended
The script refuses a `STRATUM_QUEUE_BYTES` under 128 MiB. That headers are stored uncounted is the Collector's.
