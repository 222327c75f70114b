# XA1: Unread answers of Flight SQL fill the memory

- **State:** fixed
- **Test:** `a_frame_keeps_the_holdings_after_its_body_has_gone`

## How it showed
Independent testing of commit 2d182926. A client with a fixed window opened answers of 912 kB, and read only their schemas. 873 of them took a node of 512 MiB to 900.

## Cause
Answers of up to 1 MiB were in no budget. A larger one gave its place back when its query ended, while a channel and HTTP/2 still held its last messages.

## Fix
An answer's first MiB is charged to the budget for replies. That charge, and the place of a larger answer, belong to the reply's body and to each of its frames, so they end when the last byte has been written.

Charging every frame was rejected on paper: another reply could then have a long export refused halfway.

## Cost
A small answer gets `RESOURCE_EXHAUSTED` while the budget for replies is full.

## Checks
The test was written with the fix, and has not been run without it.
