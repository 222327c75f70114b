# N: The Collector's script miscounts a queue that has grown, and can miss a SIGINT

- **State:** fixed
- **Found by:** a tester of the fix of CL4
- **Test:** `go::collector::outages::the_script_takes_half_of_the_free_room_though_one_queue_has_grown`, whose last case the former script refused on a real disk. The signal has none, since its moment cannot be held.

## How it showed
One queue's file had 1.9 GB, as an outage under earlier settings leaves it, and 1 GB was free. The script refused to start, though 0.8 GB would have done. With a little more room it would have taken all of it.
And one of 150 stops at random moments, a SIGINT to the script alone, was ignored.

## Cause
The script shared out all that the files held among the three queues, though a file never gives room back. Bash drops a SIGINT that comes while it waits for a command, and the script ignored it until the Collector had been forked.

## Fix
It takes the largest size that leaves as much free as the queues then use. It notes a signal from its first line on. Both cases were run again, and hold.
