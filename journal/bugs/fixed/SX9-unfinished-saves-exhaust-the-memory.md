# SX9: Unfinished saves and purges exhaust a node's memory

- **State:** fixed
- **Test:** `tests::bounds::so_are_the_unfinished_bodies_of_changes`

## How it showed
Independent testing found it. 400 connections that each held back the end of a 2 MB body took a node of 512 MiB to 893 MiB.

## Cause
The budget for bodies was charged only for routes of the kind `Query`.

## Fix
It is charged for `Control` too. Writes have their own budget, and the one public route with a body takes 16 kB.

## Cost
A change can get a 429 while its own sender's bodies fill their share.

## Checks
The test failed before the fix and passes after it, and so does the outside script.
