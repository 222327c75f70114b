# N: Late uploads fill a shared link, and every write is refused

- **State:** fixed
- **Found by:** a tester of the fix of WR5 and WR6, on real processes
- **Test:** `an_upload_of_data_that_is_late_is_not_sent_twice_at_once`, `once_an_upload_has_been_cut_off_the_next_has_more_time` and `once_a_third_attempt_has_been_cut_off_no_upload_is`. Seen to fail with the fix switched off. The case that showed the bug got only 503s without the fix, and only 200s with it.

## How it showed
An ingester's uploads shared a link of 1 MB a second. With a file of 1 MB every 2 s, c796b1d acknowledged all 15 writes, and the fixed server none. With one of 1.5 MB every 2.5 s, neither acknowledged any.

## Cause
An upload that was late got a twin, which halved its speed, so both were cut off. Attempts that were cut off filled the link, and only one that ends shows the link's width.

## Fix
An upload of data has no twin. If it is late the pool of connections is replaced, so that its next attempt meets no dead one. Once an upload has been cut off, later ones begin with four times as long, until one has ended.

That left uploads that need over 4.5 s: with a file of 1.1 MB every 8 s over 200 kB a second, 79a50df acknowledged none of 12. So once that time has proved too short as well, every upload goes on for as long as the bucket answers a HEAD. The first five of those writes now get a 503, and all later ones a 200.

## Cost
An upload on a dead connection is repeated after 1.1 s, not 0.75 s. After another has been cut off, one of over 16 KiB waits 4.5 s.

## Limits
An upload is still bounded by a least rate of 20 kB a second, and not by silence, since the HTTP client does not show how much of it has left. So one whose connection dies in that state waits for as long as it would take at that rate.

## Review
A second engineer silenced the bucket for 14 s under uploads of 60 and 600 kB, and left every old connection dead. Acks were back within 5.2 s, as on 79a50df.
