# WE7: "Find the cause" over an hour fails on a node of 1 GiB

- **State:** fixed
- **Test:** `suspects::a_node_of_one_gib_compares_the_largest_sample`. It was not run without the fix, but its sample has 90 MiB where 74 were allowed. The demo's case was run before and after

## How it showed
Independent testing got "the result is too large" on the demo with `--memory 1GiB`. So did 11 of 11 requests for an hour or more on e4404e80.

## Cause
A comparison was taken to need five times the bytes of its rows, and was refused beyond what a query is assured. It takes about 800 bytes for each row, whose texts it borrows. The largest holds 480 MB, for which such a node often has room.

## Fix
The estimate goes by rows, and may pass what is assured, as any query may. A comparison can now be stopped while it assembles its traces, and a node without the memory for several makes one at a time.

Later the comparison was made leaner. It groups references and not copies, its lists have no spare room, and each trace is freed as its measures are taken.

## What was tried first
Only raising the bound. Eight requests at once then took the node to 1,672 MiB, since three comparisons ran together and none could be stopped until it had all its memory.

## Cost
Nodes of under about 3 GiB make one comparison at a time.

## On the demo
One node of 1 GiB, side by side on a busy machine. Each range was asked three times.

| | 46e06746 | the leaner comparison |
|---|---|---|
| an hour, 80 minutes, two hours and four | answered | answered |
| 100 minutes | refused each time | answered each time |
| eight of those at once | none answered | six answered |
| the node's peak, MiB | 846 | 814 |

The other requests of the eight got errors that say to try again. The largest comparison still takes more than such a node assures, so whether it fits depends on what else is resident, and no test shows the difference every time.
