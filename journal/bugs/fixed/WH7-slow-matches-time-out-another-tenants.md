# WH7: One tenant's slow matches time out another's

- **State:** fixed
- **Test:** `a_tenants_crowd_leaves_another_a_thread_and_the_next_turn`

## How it showed
Independent testing of commit 2d182926. Beside one key's 50 slow regular expressions, another tenant's search of 0.7 s got a 504 after 30 s.

## Cause
Matches that run for over 200 ms take turns, in one queue of threads for all tenants. One tenant could also have all 256 of those threads.

## Fix
A gate for each tenant lets only as many of its threads into that queue as can run at once, so the turns go round the tenants. The threads come from a `FairPool`.

## Cost
One tenant's slow matches are refused beyond 170 threads, where the limit was 256. Among the people of one tenant the turns still go by thread.

## Checks
The test was written with the fix, and has not been run without it.
