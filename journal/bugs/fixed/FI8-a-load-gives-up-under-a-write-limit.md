# FI8: Under a tenant's write limit a load gives up after two minutes

- **State:** fixed
- **Found by:** a tester of c796b1d
- **Test:** `ingest::tests::a_request_waits_for_as_long_as_others_are_being_stored`

## How it showed
At 256 KiB a second, a file of 45 MiB ended with exit 3 after 121 s, and so did the next run.

## Cause
Eight requests compete for each turn, and the load ended once any one of them had waited two minutes.

## Fix
It ends only when nothing at all has been stored for that long. A node that is busy at the start no longer ends it either. The script fails on c796b1d, and now stores every line in one run.
A limit below about 35 KiB a second still ends a load, since one request of 4 MiB then takes over two minutes to pay for.
