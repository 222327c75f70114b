# N: Several tenants that each hold few ids keep out another's large batches

- **State:** fixed
- **Found by:** a reviewer of [the leader's room for ids](../U11-floods-and-unfinished-bodies.md#fix), by reading
- **Test:** `registrar::room::tests::tenants_that_each_hold_little_do_not_keep_a_claim_from_being_met`. It was seen to fail with the fix switched off.

## How it showed

Only in that test. Four tenants each held 15% of the room, and made a new call as soon as the last had ended. A fifth tenant's large call was never let in. Its claim, being the only one, would have held up every other large call too.

## Cause

Any tenant that held under half of a claim was let past it, however many such tenants there were.

## Fix

The calls that are let past a claim are counted together, and may hold only the room that it does not need. Each must leave as much of that as it takes, so a small call still gets in. A claim is thus met once the calls that were under way when it was made have ended.

## Cost

While a claim is unmet, more calls of middle size are refused and sent again.

## Review

A second engineer ran the room by itself under 1,500 random mixes of tenants. It was never overfilled, and kept no tenant out for 30 s, which the old rule did in 15. It was not filled on real processes.
