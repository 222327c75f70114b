# TV2: "Find the cause" blames an hourly job that logs only warnings

- **State:** fixed
- **Test:** `tests::one_run_of_a_job_that_logs_only_errors_is_no_flood` in `stratum-suspects`
- **Caused by a fix:** that of TR6

## How it showed
Independent testing found it. For a day, a job logged a warning a second for one minute of each hour. `--since 5m` over one run named it, for 13 times as many as usually. `--since 1h` named nobody, and nor does 46e06746.

## Cause
A flood is compared with the mean of all seconds, which every run of a job exceeds. The worst stretch was rightly dismissed as a habit, but the test then fell back on the whole selection, which does not look for one.

## Fix
A flood must be no habit, whichever sides found it. The existing test of habits is applied to the counts of each second, and not to which seconds had errors, so a run with 50 times its usual errors is still named.

## Cost
A service that logs little else is not named for a flood if the baseline has four or more like it, or two on a schedule with it. With only one, [a job is still named](../KN50-a-rare-job-is-blamed.md).

## Checks
The test was seen to fail with the fix taken out. The outside script holds, and so does TR6's.
