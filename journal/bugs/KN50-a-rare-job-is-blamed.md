# KN50: "Find the cause" can blame an hourly job's usual errors in a young store

- **State:** undecidable
- **Test:** `tests::a_job_that_has_kept_its_schedule_twice_is_no_suspect`, `tests::a_second_bout_is_taken_for_an_outage_and_not_for_a_job`

## How it showed
[A review of changed tests](../testing-web.md) listed it, as WT22: `noise_is_no_suspect` had lost the case of a burst with one twin in the baseline. With up to three twins, as an hourly job has in four hours, the burst was a suspect too.

## Cause
Up to three other incidents are left out of the baseline, so that an earlier outage does not hide the same one now. A job that has seldom run looks like those.

## Fix
Three or more bursts, with the selected one, are a habit if they are evenly spaced and alike in length.

## What is left
One twin. A job that has run twice and an outage that has come twice leave the same rows, and any two bursts are evenly spaced. The lost case had bursts of 30 and 35 s, and `an_outage_is_named_although_the_baseline_has_one_like_it` demands a suspect for ones of 80 and 100 s at the same times. Naming a job costs a glance, and hiding an outage costs more, so the case is not restored.

## Cost
Faults that are injected into one service on a fixed schedule count as a job from the third on, and no longer from the fifth.

## Checks
The first test was not run without the fix. The 46 faults of the manual were not measured again.

## Outcome
A second run and a second outage leave the same rows. The service is named, with its evidence, as the manual now says.
