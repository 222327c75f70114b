# L21: One unreadable object under `ids/` gets new writes a 503

- **State:** fixed
- **Test:** `a_segment_that_stays_unreadable_is_passed_over_unless_the_whole_bucket_fails`, `either_copy_of_a_segment_serves_and_mends_the_other`

## How it showed
An object gave an error on every read, and knew one record that was dated hours ahead. Every new write with an identity was refused, with a message that blamed the leader.

## Cause
Only a missing or altered object counted as damaged. An error failed the look-up, for ever.

## Fix
The second copy (E09) is read instead, and the first is written again from it. If one section fails in both for 20 s, while the bucket answers other reads, look-ups pass over the segment, and the leader logs its name.
It is tried again every 10 s. A merge waits an hour before it gives up those ids for good.

## Cost
While both copies are unreadable, the retries that they knew are stored twice. A failed read costs one more GET, to see whether the bucket answers.

## Review
A second engineer read the code for a way to pass over a segment while the whole bucket fails, and found none. No other case was run.
