# WR2: On a narrow link the leader takes its own timeout for lost ids

- **State:** fixed
- **Found by:** a tester of c796b1d, on real processes
- **Test:** `a_segment_is_never_passed_over_because_its_reads_time_out`. It was seen to fail with the fix switched off.

## How it showed
With 1 MB a second for each request, 200 spans that came again got 503 for 20 s, and were then stored twice.

## Cause
A read of ids had a fixed time for its size, at 5 MB a second. Its timeout counted as an error of the object, and after 20 s of those the segment was passed over.

## Fix
A timeout, a broken connection or a gateway's reply never counts against an object. The catalog's client gives a reply up when it falls silent (`store/src/transfer.rs`), and the index's own limits allow 20 kB a second.
A slow look-up is carried on after its caller has left, so that a long read reaches the cache.

## Cost
If reads of one segment hang for ever, writes whose ids it might hold are refused for ever.
