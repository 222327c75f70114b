# N: A restart by the Collector's script leaves it deaf during an outage

- **State:** fixed
- **Found by:** a tester of the fix of [a file and its link](N-the-collector-reads-a-file-and-its-link.md)
- **Test:** `go::collector::outages::a_restart_by_the_script_does_not_wait_for_a_silent_node` and `a_restart_by_the_script_does_not_wait_for_a_sender_that_is_held_up`. Both fail with the script of 2f5d12da

## How it showed
A node was frozen with a request in flight, and a new link appeared. The Collector took no request for 60 s, where SDKs drop their data after 10. With a full queue, it took none for as long as one held-up sender waited. The script of 831e09a made no restarts.

## Cause
A stop closes the listeners first, and then waits for the requests in flight and for held-up senders.

## Fix
Since a kill [now loses nothing](../CL4-the-collector-loses-its-queue.md#fix), the script kills a Collector that it restarts. After 2 s it does so once the positions in files are closed, or have just been saved: the Collector stops its parts in no fixed order, so it may still be reading. After 12 s it does so in any case.
It kills none whose queues it could not rewind. In 30 restarts beside a frozen node no gap reached 4 s, and all 59,800 lines without times were stored once.

## Cost
If one poll lasts for all of those 12 s, as with a full queue of files or a large backlog, programs wait for 14 s, and [that poll's lines are read again](N-a-line-that-the-collector-reads-again.md).
