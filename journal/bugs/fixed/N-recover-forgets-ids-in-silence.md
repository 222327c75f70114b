# N: `recover --keep-all` forgets the ids of a lost flush without saying so

- **State:** fixed
- **Found by:** a tester of the fix of RC1
- **Test:** `accidents::histories::a_recovery_says_that_it_has_forgotten_the_ids_of_a_lost_flush`. It was seen to fail with the server of a3c4220e.

## How it showed
A flushed file was lost, and a merged one had its rows. The recovery said nothing of ids, and a request with a key that was sent again was stored twice.

## Cause
It spoke only of segments. The ids of a recent flush are in that file.

## Fix
It says that ids are forgotten whenever it is in doubt, since it then keeps only the ids of flushes that are sound and have all their rows.
