# N: Uploads of under 256 KiB fill a narrow link, and nearly every write is refused

- **State:** fixed
- **Found by:** a tester of 79a50df
- **Test:** `tests::small_uploads_learn_how_long_they_need`, in `stratum-store`. It was not run on the old code.

## How it showed
With 150 kB every 3 s on a link of 100 kB a second, 13 of 14 writes got a 503.

## Cause
[The earlier fix](N-late-uploads-fill-a-shared-link.md) learnt only from uploads of 256 KiB or more. Each smaller one was cut off after 1.1 s, and still drained through the link.

## Fix
Smaller uploads follow the same rules, with a measure of their own, so that a small straggler does not give a large upload minutes. Under 16 KiB none is needed, since 1.1 s is then enough at 20 kB a second. The case was run again, and all 14 got a 200.

## Cost
After a small upload has been cut off, the next ones wait 4.5 s for a dead connection, until one has ended.
