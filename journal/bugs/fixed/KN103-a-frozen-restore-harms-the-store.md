# KN103: A frozen restore can leave the catalog unusable

- **State:** fixed
- **Test:** `simulation::commands::no_write_of_a_restore_harms_the_store_that_goes_on_meanwhile`, whose seed 6 was seen to fail without the fix

## How it showed
That test ran only seed 0. Seeds 6, 7, 16, 20, 23, 25 and 28 of 0 to 43 failed where the 27th write of the restore was held and its process was frozen. After a restart the store was `Unusable`, for "two histories" or for entries that "do not add up". The test now runs those seeds too.

## Cause
The product was at fault, in the last step of any `stratum recover`, with or without a backup. Release 0.3 has the same code.

A recovery points to a new generation of the catalog, opens *the newest* generation, and writes its image there. If it is frozen before that opening, nodes refuse the store, and the operator recovers it again. The newest generation is then the second recovery's.
The first command's clocks have stood still, so on waking it takes its lease for valid until it next reads it, up to 0.6 s later. That is enough to open the live catalog, which fences its leader, and to write the old image over it. The seed decides which of the two comes first.

Reading the code showed a second way, which the simulation does not model. A command that is frozen just before it lists `catalog/` would list the live catalog on waking, and move that aside.

## Fix
| option | why, or why not |
|---|---|
| Refuse an opened catalog that has a head, as a restore does | It misses a successor that has not yet written its head, and does nothing for the move |
| Open a generation by its version, and move only lower ones | It changes the interface of the bucket. A higher generation that came from another copy must be moved too |
| **Read the lease between finding a catalog and changing it** | Chosen. `Leadership::has_no_successor` rests on no clock. If nobody else has had the lease, what was listed or opened before is no successor's. A later successor uses another generation |

It costs one GET of the lease for each 32 objects that are moved, and two more.

## What is left
The woken command's opening can still fence the live leader once, which then has to open the catalog again. It writes no row.
The check before the move has no test of its own, since the simulated bucket replaces a catalog in one step.
