# N: `verify --repair` takes the lead once for each object

- **State:** fixed
- **Found by:** a tester of 831e09a, as a lead; it repeated there
- **Test:** `operation::verify::the_repairs_of_a_stopped_store_take_the_lead_once`. It fails on 831e09a

## How it showed
On a stopped store each repair took 2 s on S3, and memory grew with their number. After about 1,070 of them, a backup that was made on top of an earlier one needed `recover --keep-all`.

## Cause
Each repair opened the catalog anew. Each lead is an epoch, and a store remembers the last 1,024.

## Fix
All that a round of up to five minutes has found is repaired in one visit. The line of progress meanwhile names the first damaged file as the place to carry on from.
