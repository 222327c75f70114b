# N: Small requests outgrow the room that the Collector's script reserves

- **State:** fixed
- **Found by:** a tester of the fix of CL4
- **Test:** `go::collector::outages::the_script_reserves_more_for_tiny_requests_before_they_need_it` and `on_a_full_disk_tiny_requests_are_held_up_before_they_outgrow_their_room`. Both fail with the script of 831e09a

## How it showed
Stratum was down and the disk full. A program sent one span to a request, until the Collector refused one for want of room, with its queue of 2 MiB 57% full. After a restart, 4,938 of the 4,991 acknowledged spans were stored.
With 20 spans to a request, or with requests of up to 30 MB, the queue filled within its room and nothing was lost.

## Cause
A queue counts only a request's records. But it stores its headers too, in pages that are half empty: here 5.3 times what it counted, where [the script](../CL4-the-collector-loses-its-queue.md) reserves three times.

## Fix
No factor is a bound, since headers can have any size. So the script looks twice a second how far each queue's file has been written, and reserves more once under half a queue's size is left, which by default is at least 64 MiB.
If the disk has no more, it restarts the Collector with queues of half what that one held. Senders are then held up before any write fails. Once the disk has room, the size goes back.

Most of the loss had come from the restart, which [now writes nothing back](../CL4-the-collector-loses-its-queue.md#fix). With that alone the case held, but one of eight runs with headers and requests of mixed sizes still lost 22 spans, as requests were taken out of a full file.
With both, three such runs on a full tmpfs had no failed write, and stored all 68,859 spans.

## Cost
Up to five restarts as a disk fills, and one when it has room again. Meanwhile a request that is larger than the lowered size waits. The script takes about 2% of a core.

## Limits
Writes can still fail if the room that is left goes within a second, as it can with a `STRATUM_QUEUE_BYTES` of a few MiB, or if headers take over 80 times what the records do.

## Review
A second engineer filled two more queues on a full tmpfs, with kills of the script, and all 139,573 spans were stored. But a restart [could last for as long as the outage](N-the-collectors-script-stops-listening.md).
