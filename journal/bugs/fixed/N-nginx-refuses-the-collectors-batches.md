# N: Behind nginx at its defaults, the Collector's large batches are dropped

- **State:** fixed
- **Found by:** a tester of 08b98cd
- **Test:** `go::collector::values::requests_are_cut_to_the_largest_record_that_a_node_takes`. The tester's script, with a real nginx, fails on 08b98cd

## How it showed
The Collector acknowledged 8,192 spans, nginx answered 413, and all were dropped.

## Cause
The Collector split requests at 4 MiB, and nginx takes 1 MiB by default. No document said so.

## Fix
It splits at the largest record that a node takes, which is 1 MiB before compression. The documents say to raise a balancer's limit all the same, for other clients and for bytes that do not compress.

## Cost
A large batch takes up to four times as many places in flight. A record of over 1 MiB is now dropped and logged by the Collector, and so not counted by a node.

## Review
A second engineer upgraded from the settings of 08b98cd with 19 MB queued, stored but unacknowledged, and went on through kills and lost replies. Each of 13,221 records was there once.
