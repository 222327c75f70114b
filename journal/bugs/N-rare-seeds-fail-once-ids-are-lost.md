# N: Rare seeds of the simulation of lost ids fail

- **State:** open, and not explained
- **Test:** `simulation::seeds::retries_are_known_after_their_ids_are_lost` in `stratum-catalog`, with `STRATUM_SIMULATION_SEEDS=0..3000`. CI plays its first 40 seeds

Found while the simulation's bound on what retries read was tried on more seeds than usual.

| code | seeds | failures |
|---|---|---|
| Before the fixes of retries and of identity in this release | 0 to 2,899 | Four, at 911, 1863, 2330 and 2586: "acknowledged event …, not stored" |
| With the first of those fixes | 0 to 1,499 | One, at 229: a log without a uid, in a block without an identity under a key, is stored twice |

A change of the registrars' reads changes what each seed plays, so the two rows do not show that a fix ended the first failure or began the second. Neither has been traced. Each may be a case that the manual [states for lost ids](../../docs/deduplication.md#if-ids-are-lost) and the simulation's judge does not excuse, or a real loss or double.
