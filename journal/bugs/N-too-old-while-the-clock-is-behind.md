# N: While the bucket's clock is behind, a log that is beyond the retention is stored

- **State:** open
- **Test:** `accidents::clock::known_issue_a_log_that_is_too_old_is_stored_while_the_clock_is_behind`

## How it showed
In a check from outside. The bucket's clock was 40 days behind, and the retention 30 days. A log of 40 days ago got a plain 200 and was shown, where it should have been counted as rejected.
It was hidden once the clock was right, and no other record was harmed.

## Cause
While the bucket's time and the cluster's own disagree, the retention is counted from the earlier. Either may be the true one, and a record that is rejected is gone for good.

## Still open
No fix has been tried. The log can be rejected safely only if another clock shows which of the two is right, and two wrong clocks would then lose current records. A 503 would hold up the rest of its request.
