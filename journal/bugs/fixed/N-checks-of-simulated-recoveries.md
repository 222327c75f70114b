# N: Three checks of the simulated recoveries asked for what no recovery can know

- **State:** fixed. The faults were the test's
- **Test:** `simulation::seeds::the_invariants_hold_across_recoveries_whatever_else_is_lost`

## How it showed, and the cause
The seeds are those of 1ef0c25. The new checks make no request, so each seed gave the same run with them, and passed.

| seed | what happened | why the check was wrong | the check now |
|---|---|---|---|
| 20370 | `commits/` and the checkpoints were put back from an old backup. Files of that checkpoint had since expired and been deleted. `--keep-all` listed them, and named them as missing | It took every file that is named to have been in the bucket before the loss. But nothing was left to tell a file that expired from one that was lost. To drop it unsaid would hide a loss | The same, unless every row of the file had been dropped for good |
| 21709 | The story damaged a file that had expired. A recovery listed it again, from a checkpoint, without reading it. In the next round the story harmed nothing, and the recovery refused because of that file | It took "nothing was harmed in this round" for "nothing is damaged" | Unchanged. The story repairs such a file after each recovery. A new check fails if a damaged file is listed and not named, unless every row of it had been dropped for good |
| 21135 | The last version changed the retention, and the leader was suspended before it could acknowledge that. The story deleted that version's copy, its only trace. The recovery kept the retention before | It allowed only the last version's retention. The promise is the last that was acknowledged | The same. The retention of the version before passes only if the last version's copies are gone and no retention of it was acknowledged |

The same seeds showed three faults of the recovery: [an old horizon](N-recover-brings-back-an-old-horizon.md), [a late manifest](N-a-killed-recovery-leaves-a-manifest.md) and [a forgotten try](N-recover-forgets-a-try-in-the-same-file.md). The new check for damaged files showed [a fourth](N-a-second-attempt-names-no-damaged-file.md).

## Review
A second engineer read the old and the new checks against the recovery's code, and did not run the seeds again. Each old check failed a recovery that had done right, and no seed, limit or rate of faults was changed.

- **20370:** a file may come from a backup only if its newest row is before the oracle's own horizon of dropped rows. The check for lost records has always ended at that horizon. Any other file that is named and was not in the bucket still fails the run, and so does naming one without a doubt.
- **21709:** the refusal was right, since a file that the catalog listed was damaged. The assertion is unchanged, and the new one is stricter than having none: it found a fault. The repair covers only files of dropped rows, beyond those that were repaired before.
- **21135:** one more retention passes, and only when the last version's copies are gone and nobody was told of it. An acknowledgement is put down to the latest version with that retention, which errs towards failing. The story's one call of `set_retention` records it with no wait in between.
