# KN50: "Find the cause" can blame an hourly job's usual errors in a young store

- **State:** open
- **Test:** `tests::known_issue_a_job_that_ran_only_once_before_is_a_suspect`, in `stratum-suspects`

[A review of changed tests](../testing-web.md) listed it. A burst that has only a twin or two in the baseline is a suspect.

**Cause.** Other incidents are left out of the baseline, so that an earlier outage does not hide the same one now. A job that has seldom run looks like those.

**Not tried.** After one earlier burst, a job and an outage that recurs leave the same rows. From the third on, their even spacing could tell them apart.
