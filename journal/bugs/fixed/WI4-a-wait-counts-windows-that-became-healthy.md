# WI4: A rule pages after a wait whose windows late records have made healthy

- **State:** fixed
- **Test:** `tests::lateness::windows_that_late_records_make_healthy_do_not_count_for_a_wait`

## How it showed
Independent testing of commit 2d182926. A healthy service whose shipper was 25 s behind paged through a rule for silence with a `for` of 60 s.

## Cause
A past window was searched again only for new breaches.

## Fix
A past window in which a pending group is healthy moves the start of its wait to the next window.

## Cost
None. It uses the searches that were run anyway.

## Checks
The test failed before the fix. The outside script was reported broken on 2d182926, and was seen to hold afterwards.
