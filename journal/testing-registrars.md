# An independent test of registrars

| run | outcome |
|---|---|
| `check --scenario accidents --rate 4000 --id-window 0s --id-shards 3 --seed 6702`, on an optimised 525f8532 | Passed at the one try: 20 faults, 1.44M records. The earlier timeout did not come again, and nothing was mended for it |
| The end-to-end test of ids that are only in files | Passed 8 times of 8 |
| The test of a paused adoption, and the judge's 29 tests | Passed |
| The id window's property test, 100,000 cases a run | **Failed** in 13 runs of 15 |

The property test had two faults of its own, both from 267ac872. A subtraction wrapped where rows rightly left out fewer records than ids.
And a far record gives its neighbour a half even if it is itself refused or new, so that excuse is again as it was before. These two mends have had no second reader.
It also found [a real bug](bugs/fixed/N-one-row-cancels-two-logs-without-a-time.md), in 4 cases of 1.8M. That was fixed afterwards.

The outside recorder ran on 525f8532 with the new seed 221547: 15.7M records and 52 faults. Only the two documented gaps showed.

## A second reading of changed tests

| commit | verdict |
|---|---|
| 267ac872 | Stricter than before it, with the mends too |
| a6a685e4 | Stricter |
| fb450c3d, cff8e42b | As strict |
| e1fd1d58 | Two new excuses, each narrow and tested at its bounds |
| 01abad4c | No assertion changed. Fixed scenarios other than the registrars' now log up to 128 ids a commit, not 4, so they try ids in files less |
| c61d4ca8 | Weaker: the refusal of a call for its place was no longer reached. It is tested again |
