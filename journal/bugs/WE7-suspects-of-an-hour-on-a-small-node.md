# WE7: "Find the cause" over an hour fails on a node of 1 GiB

- **State:** partly fixed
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

## Still open
That is more than such a node assures. On the demo an hour was answered, and four hours, but 100 minutes got a 400, and eight requests like it at once a 400 or a 504. The node peaked at 842 MiB.
Whether one fits depends on what else is resident, so no test shows it every time. The cure is a comparison that takes a fifth less.
